# Two jobs were started on n0, a node of job a. The only node of one has lost power, and calls to it time out. DEAD=0 leaves it on, and ends that job.
# Rule: a drain of a with --timeout does not say "may lose power" of n0, since a shutdown would stop the other job.
. "$CASES/control.inc"
build idle.c
make_hosts 4; make_ssh_keys; for i in 0 1 2 3; do start_sshd_on $i; done
for i in 1 3; do
  mkdir j$i
  (cd j$i; exec nsenter --net=/run/netns/node0 "$FERRY" run --job j$i --bind-to none --ssh "$SSH" --host 10.9.0.1$i -n 1 ../program) >"$SCRATCH/j$i.log" 2>&1 &
  LAUNCHERS[i]=$!
done
await 30 test -e j1/ready -a -e j3/ready || fail "set-up: a job did not start"
NODES=(--job a --ssh "$SSH" --host 10.9.0.10:2,10.9.0.12:2 --spares 1)
start -n 2 ./program
# The drain asks in the order of the directory, so the first dies.
dead=$(cd "$FERRY_HOME/jobs"; ls -U | grep '\.json$' | xargs grep -hoE '"j[13]"' | head -1 | tr -dc 13); live=$((4 - dead))
if control || ((!${DEAD:-1})); then
  touch j$dead/stop; wait "${LAUNCHERS[dead]}"
else
  kill -STOP "${LAUNCHERS[dead]}" $(ip netns pids node$dead); kill -KILL "${LAUNCHERS[dead]}"; power_off $dead
  ip neighbour replace 10.9.0.1$dead lladdr 02:00:00:00:00:99 dev eth0 nud permanent # as behind a router
fi
"$FERRY" drain --job a 10.9.0.10 --timeout 3 >>"$DRAINS" 2>&1 && fail "exit 0 while j$live runs: $(tail -1 "$DRAINS")"
grep -q "must stay on: job j$live" "$DRAINS" || fail "the drain says: $(tail -1 "$DRAINS")"
touch j$live/stop; finish
must_be_right "${BOTH[@]}"
