# MUST MOVE: a job of root's has four ranks on one node. Each fanotify group slows down every change on the system's disks.
# Rule: they share one group, before and after a drain, and the drained node keeps none.
build quiet.c
set_up_node() { mount -t tmpfs -o mode=755 system /var/mail; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11 --spares 1)
start -n 4 ./program
groups() { find /proc/[0-9]*/fd -lname '*\[fanotify\]' 2>/dev/null | wc -l; }
has_groups() { (($(groups) == $1)); }
has_groups 1 || fail "the ranks have $(groups) groups"
drain 0
await 30 has_groups 1 || fail "$(groups) groups are left after the drain"
finish
await 30 has_groups 0 || fail "a group outlasts the job"
must_move
