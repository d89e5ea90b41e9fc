# `ferry attach` runs on a node of the job. That node is drained and replaced, and its machine is shut down, which sends SIGTERM to its processes.
# Rule (draining.md): after a drain's exit 0 the job outlasts the machine. A control run has no replacement.
. "$CASES/operator.bash"
build ../control/idle.c
make_key
make_hosts 4
for i in 0 1 2 3; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
start -n 2 ./program
nsenter --net=/run/netns/node1 "$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null &
await 30 is_over $JOB || fail "set-up: the first launcher was not replaced"
JOB=$!
order drain 10.9.0.11 || { grep -q 'must stay on' "$DRAINS" && ok; fail "set-up: $(last_words)"; }
control || order replace 10.9.0.11 10.9.0.13:7600 || fail "set-up: $(last_words)"
kill -TERM $(ip netns pids node1)
await 30 is_over $JOB
power_off 1
[[ $(status ranks 0 state) == running ]] || fail "\"$(grep -m1 'lose power' "$DRAINS")\", but then: $(tail -1 "$ERR")"
ok
