# In a cut, the first launcher passes on SIGUSR1 twice and dies, and `ferry attach` on the other side passes on SIGUSR2. The cut ends while
# a rank of that side moves. The rank blocks SIGUSR1, and moves again while the second one is still queued.
# Rule (ferry-run(1)): each signal reaches each rank once. A queue waits only some seconds for a rank that blocks a signal.
. "$CASES/control.inc"
cat >program.py <<'END'
import os, signal, time
rank = os.environ["FERRY_RANK"]
def note(number, _):
    with open(f"got.{rank}", "a") as log:
        print(signal.Signals(number).name, file=log)
signal.signal(signal.SIGUSR1, note)
signal.signal(signal.SIGUSR2, note)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1] * int(rank))
open(f"ready.{rank}", "w").close()
while not os.path.exists("stop"):
    if os.path.exists("ready.0") and os.path.exists("ready.1"):
        open("ready", "w").close()
    if os.path.exists("unblock"):
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
    time.sleep(0.01)
END
got() { (($(grep -c "$2" "got.$1") == $3)); }
touch got.0 got.1
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host "10.9.0.1[0-2]" --spares 1)
start -n 2 /usr/bin/python3 program.py
ip link add far up type bridge
for i in 1 2; do ip link set "cable$i" master far; done
for count in 1 2; do
  kill -USR1 $JOB
  await 30 got 0 SIGUSR1 $count || fail "set-up: the first launcher has not passed its signal on"
done
kill -KILL $JOB
nsenter --net=/run/netns/node1 "$FERRY" attach >>"$OUT" 2>"$ERR" </dev/null &
JOB=$!
await 60 grep -q . "$ERR" || fail "set-up: the second launcher has not attached"
kill -USR2 $JOB
await 30 got 1 SIGUSR2 1 || fail "set-up: the second launcher has not passed its signal on"
begin_move() {
  touch holds/source.freeze
  on 1 "$FERRY" move 1 --to "$1" --method stop-and-copy >>"$DRAINS" 2>&1 &
  order=$!
  await 40 test -e holds/source.freeze.held || fail "set-up: the move did not begin: $(drain_complaint)"
}
end_move() { rm holds/source.freeze.held; wait $order || fail "set-up: the move failed: $(drain_complaint)"; }
begin_move 10.9.0.12
for i in 1 2; do plug_in $i; done
await 40 got 0 SIGUSR2 1 || fail "rank 0 has missed SIGUSR2"
began=$SECONDS
end_move
begin_move 10.9.0.11
is_in_time=$((SECONDS - began < 5))
touch unblock
end_move
await 20 eval 'got 1 SIGUSR1 2 || { ((!is_in_time)) && got 1 SIGUSR1 1; }' || fail "rank 1 got" $(<got.1)
finish
got 1 SIGUSR2 1 || fail "rank 1 got" $(<got.1)
must_be_right
