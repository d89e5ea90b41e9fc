# MUST MOVE: on an overlay, a job of root's leaves Python's cache in two system directories. It has first removed a file from one of them.
# Rule: the removal refuses the drain by name. The other cache needs no option.
OVERLAY=1
. "$CASES/system_disks.bash"
in_rank 'mkdir /var/mail/python/__pycache__'
refuses_after 'rm /var/mail/app/removed; mkdir /var/mail/app/__pycache__; :' /var/mail/app
drain 0 "${DECLARED[@]}"
finish
must_move
