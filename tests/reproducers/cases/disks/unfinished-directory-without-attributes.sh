# MUST MOVE: a destination whose disk has no extended attributes dies before the commit, and comes back. The rank moves there after all.
# Rule: the drain succeeds, and the rank's directory has its mode. TYPE=tmpfs leaves out the trigger.
. "$HERE/cases/control/control.inc"
build ../process/quiet.c
mkdir holds disk disk{0,1,2}
export FERRY_HOLD_POINTS=$PWD/holds
for i in 0 1 2; do mount -t "${TYPE:-ramfs}" disk disk$i; done
set_up_node() { mount --bind disk$1 disk; }
start_own_nodes
start -n 1 sh -c 'mkdir -m 755 disk/out; echo result >disk/out/file; ./program; stat -c %a disk/out'
if ! control; then
  touch holds/destination.commit
  "$FERRY" move 0 --to 127.0.0.12 >>"$DRAINS" 2>&1 &
  order=$!
  await 30 test -e holds/destination.commit.held || fail "set-up: no copy was seen: $(drain_complaint)"
  kill_families "$(node_field 127.0.0.12 pid)"
  wait $order && fail "set-up: the move outlasted its destination"
  await 30 eval '! listens 127.0.0.12:7600'
  unshare --mount bash -ec 'set_up_node 2; exec "$@"' - "$FERRY" agent --listen 127.0.0.12:7600 --key "$SCRATCH/key" &
  agent=$!
  is_back() { "$FERRY" undrain 127.0.0.12 && [[ $(node_field 127.0.0.12 pid) == "$agent" ]] && node_is 127.0.0.12 spare; }
  await 60 is_back || fail "set-up: the node has not come back"
fi
drain 0 --to 127.0.0.12
finish
must_move 755
