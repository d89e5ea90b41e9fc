# MUST MOVE: an earlier job has left System V objects on the node. The rank, under a Perl wrapper, uses none.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
build ../process/quiet.c
set_up_node() { ipcmk --semaphore 1 --queue --shmem 4096 >/dev/null; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 perl -e 'system "./program"; print "done\n"'
drain 1
finish
must_move done done
