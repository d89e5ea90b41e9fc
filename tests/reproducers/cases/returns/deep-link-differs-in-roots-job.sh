# As colleagues-link-differs-on-spare, for a job of root's and a link deep in /var.
AS_USER=0 link=/var/lib/site/scratch
. "$CASES/colleagues-link-differs-on-spare.sh"
