# As colleagues-link-differs-on-spare, but the rank changes into the linked directory, and names only the file.
READ='cd /var/tmp/project; cat mesh'
. "$CASES/colleagues-link-differs-on-spare.sh"
