# MUST MOVE: a job of root's changes a part of one of its roots that is also mounted read-only in a system directory.
# Rule: after a drain it reads there what it has written, and still cannot write there.
BOUND=1 READ_ONLY=1
. "$CASES/system_disks.bash"
in_rank 'echo new >/mnt/app/written'
drain 0
in_rank 'echo forbidden >>/var/mail/app/written'
finish
must_move new
