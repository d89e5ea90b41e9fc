# MUST MOVE: an earlier job has left a System V semaphore on the node, whose id the rank has never seen.
# Rule: the drain succeeds with no option.
build ../process/quiet.c
set_up_node() { ipcmk --semaphore 1 >/dev/null; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 ./program
drain 1
finish
must_move
