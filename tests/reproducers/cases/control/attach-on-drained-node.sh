# `ferry attach` runs on a node of the job, as its manual suggests. That node is drained and shut down.
# Rule: if the drain exits with 0, the job outlasts the node. A control run attaches on another host.
. "$CASES/control.inc"
build idle.c
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
start -n 2 ./program
host=(nsenter --net=/run/netns/node1)
control && host=()
"${host[@]}" "$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null &
await 30 is_over $JOB || fail "set-up: the first launcher was not replaced"
JOB=$!
if "$FERRY" drain 10.9.0.11 >>"$DRAINS" 2>&1; then
  kill -TERM $(ip netns pids node1) # as `shutdown` and `reboot` do
  control || await 30 is_over $JOB
  power_off 1
fi
[[ $(status ranks 0 state) == running ]] || fail "\"$(tail -1 "$DRAINS")\", but then: $(tail -1 "$ERR")"
job_runs || { "$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null & JOB=$!; }
finish
((JOB_STATUS == 0)) && [[ $(grep -c ends "$OUT") == 2 ]] || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
ok
