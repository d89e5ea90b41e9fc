# MUST NOT HARM: four ranks have added lines to a staged file. Their move is aborted when the spare already has their copy.
# Rule: the spare has its own file, and nothing of the move's. The ranks keep their file.
export FERRY_HOLD_POINTS=$SCRATCH/holds
mkdir "$FERRY_HOLD_POINTS"
stage() { echo "day 0" >restart; echo coarse >grid; }
. "$CASES/obey.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:4,127.0.0.11:4 --spares 1)
start -n 4 sh -c 'exec ./program 3<disk/grid'
for rank in 0 1 2 3; do as $rank "echo $rank >>restart"; done
look() { on_node 1 sh -c 'ls -A; stat -c "%i %y" restart; cat restart' 2>&1; }
before=$(look)
is_activated() { on_node 1 sh -c 'test -e .ferry-store-*/record && grep -qsx 3 .ferry-store-*/tree/restart'; }
is_restored() { [[ $(look) == "$before" ]]; }

# The transfer is held when all its ranks are ready to commit. A new process is then killed, so it aborts, and a second attempt finds no room.
if ! control; then
  old=$(pgrep -x program)
  touch "$FERRY_HOLD_POINTS/arrival.check"
  drain 0 &
  order=$!
  await 30 test -e "$FERRY_HOLD_POINTS/arrival.check.held" || fail "set-up: no move was held"
  await 30 is_activated || fail "set-up: the spare never had their copy"
  kill -KILL "$(pgrep -x program | grep -vwF "$old" | head -1)" || fail "set-up: no new process was found"
  on_node 0 touch more1 more2 more3 more4 more5 more6 more7 more8 more9
  on_node 1 sh -c 'mount -o remount,nr_inodes=$(df --output=iused . | tail -1 | tr -d " ") .'
  rm "$FERRY_HOLD_POINTS/arrival.check.held"
  wait $order
  DRAIN_STATUS=$?
  ((DRAIN_STATUS == 1)) || fail "set-up: the drain exited with $DRAIN_STATUS"
fi
await 30 is_restored || fail "the spare has $(look)"
as 0 'cat restart'
finish
must_not_harm "day 0" 0 1 2 3
