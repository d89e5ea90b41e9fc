# MUST MOVE: an earlier job has left System V objects on the node. The rank, under a Perl wrapper, uses none.
# Rule: the drain is refused by name until the loss is accepted. It then succeeds, and the job ends with 0 and the undisturbed output.
build ../process/quiet.c
set_up_node() { ipcmk --semaphore 1 --queue --shmem 4096 >/dev/null; }
unshare() { command unshare --ipc "$@"; }
start_own_nodes
start -n 2 perl -e 'system "./program"; print "done\n"'
control || ! drain 1 || fail "the drain left objects behind whose ids the rank may have"
control || grep -q 'System V .* --accept ipc-objects' "$DRAINS" || fail "the refusal is: $(drain_complaint)"
DRAIN_STATUS=0
drain 1 --accept ipc-objects
finish
must_move done done
