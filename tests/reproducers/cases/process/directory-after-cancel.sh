# MUST MOVE: two ranks of one node write into a directory that they have made, with mode 2775. A drain is aborted when the spare has that directory, and is then repeated.
# Rule: the drain succeeds, and the directory has its mode.
export FERRY_HOLD_POINTS=$SCRATCH/holds
mkdir "$FERRY_HOLD_POINTS"
build quiet.c
. "$CASES/own_disks.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 1 --host 127.0.0.10:2,127.0.0.11:2)
start -n 2 sh -c 'mkdir -p disk/out; chmod 2775 disk/out; ./program 3>disk/out/$OMPI_COMM_WORLD_RANK; stat -c %a disk/out'
both_arrive() { (($(on_node 1 sh -c 'ls -A .ferry-store-*/tree/out' 2>/dev/null | wc -l) == 2)); }
spare_is_empty() { [[ -z $(on_node 1 ls -A) ]]; }
if ! control; then
  touch "$FERRY_HOLD_POINTS/destination.commit"
  "$FERRY" drain 127.0.0.10 >>"$DRAINS" 2>&1 &
  order=$!
  await 30 test -e "$FERRY_HOLD_POINTS/destination.commit.held" && await 30 both_arrive || fail "set-up: no copy was seen"
  "$FERRY" cancel >>"$DRAINS" 2>&1 &
  await 30 grep -q aborted "$DRAINS" || fail "set-up: no move was aborted"
  rm "$FERRY_HOLD_POINTS/destination.commit.held"
  wait $order && fail "set-up: the cancel came too late"
  await 30 spare_is_empty || fail "the spare keeps $(on_node 1 ls -A)"
fi
drain 0
finish
must_move 2775 2775
