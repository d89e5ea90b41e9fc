# NO DRAIN at the end: a job with `--timeout 20` has lost its launcher, and succeeds in time. Its first node, an empty spare by then, is cut off until the 20 s are over.
# Rule (run(1), attach(1)): `ferry attach` gives 0. A control run cuts nothing.
. "$CASES/../operator/operator.bash"
build idle.c
make_key
make_hosts 3
for i in 0 1 2; do start_agent_on $i --log-dir "$SCRATCH/logs$i"; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1)
start -n 2 --timeout 20 ./program
began=$SECONDS
order drain 10.9.0.10 && order undrain 10.9.0.10 || fail "set-up: $(last_words)"
await 10 node_is 10.9.0.10 spare || fail "set-up: $(node_states)"
kill -KILL "$JOB"
control || unplug 0
touch stop
await 20 grep -rqs 'ends with status 0' "$SCRATCH/logs1" || fail "set-up: the job has not succeeded in time"
await 30 eval '((SECONDS > began + 21))'
plug_in 0
sleep 10
timeout 40 "$FERRY" attach >"$OUT" 2>"$ERR" </dev/null
code=$?
((code == 0)) || fail "all ranks exited with 0 in time, but attach gives $code: $(complaint)"
ok
