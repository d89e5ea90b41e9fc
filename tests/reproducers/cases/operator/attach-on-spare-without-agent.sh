# `ferry attach` runs on a spare whose agent has died. `ferry drain --here` succeeds there, and the machine is shut down, which sends SIGTERM to its processes.
# Rule (draining.md): after a drain's exit 0 the job outlasts the machine. In a control run the agent lives.
. "$CASES/operator.bash"
build ../control/idle.c
make_key
make_hosts 3
mkdir -m 1777 /run/lock
for i in 0 1 2; do start_agent_on $i; done
agent=$!
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
start -n 2 ./program
nsenter --net=/run/netns/node2 "$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null &
await 30 is_over $JOB || fail "set-up: the first launcher was not replaced"
JOB=$!
control || { kill_families $agent; await 20 node_is 10.9.0.12 lost || fail "set-up: the spare is not lost"; }
on 2 "$FERRY" drain --here >>"$DRAINS" 2>&1 || { grep -q 'must stay on' "$DRAINS" && ! control && ok; fail "set-up: $(last_words)"; }
kill -TERM $(ip netns pids node2)
await 30 is_over $JOB
power_off 2
[[ $(status ranks 0 state) == running ]] || fail "the drain exited 0 with \"$(last_words)\", but then: $(tail -1 "$ERR")"
ok
