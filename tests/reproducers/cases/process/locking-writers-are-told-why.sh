# MUST NOT HARM: two ranks on one node append to one file on FUSE, under a lock. One is to move.
# Rule: the refusal does not send the user to look for a missing lock.
need bindfs
build quiet.c
mkdir server served
touch server/log
set_up_node() { bindfs server served; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:2,127.0.0.11:2,127.0.0.12:2 --spares 2)
start --independent-ranks -n 2 bash -c 'exec 3>>served/log; flock 3; echo line >&3; flock -u 3; ./program; [ $OMPI_COMM_WORLD_RANK = 1 ] || wc -l <served/log'
if ! control; then
  "$FERRY" move 1 --to 127.0.0.11 >>"$DRAINS" 2>&1
  grep -q 'may keep within their node' "$DRAINS" || fail "the move says: $(tail -2 "$DRAINS")"
fi
finish
must_not_harm 2
