# As colleagues-link-differs-on-spare, but the rank names its input by a relative path.
READ='cat ../var/tmp/project/mesh'
. "$CASES/colleagues-link-differs-on-spare.sh"
