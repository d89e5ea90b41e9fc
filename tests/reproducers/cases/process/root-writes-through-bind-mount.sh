# MUST BE RIGHT: a job of root's writes in a system directory that is a bind mount of a part of one of its roots.
# Rule: after a drain it reads there what it has written.
BOUND=1
. "$CASES/system_disks.bash"
in_rank 'echo new >/var/mail/app/written'
drain 0
finish
must_be_right new
