# As colleagues-link-differs-on-spare, but the rank's path leads down from its working directory.
READ='cd /var/tmp; cat project/mesh'
. "$CASES/colleagues-link-differs-on-spare.sh"
