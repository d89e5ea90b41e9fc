# NO DRAIN: the disk of the log stays full, in a batch job and outside one.
# Rule: the launcher ends after the node timeout, or soon after SIGTERM. The batch job gets its result, and the other keeps its output. In a control run the disk is large.
mkdir logs
mount -t tmpfs -o size=64k logs logs
control && mount -o remount,size=64m logs
run=("$FERRY" run --bind-to none --local 1 -n 1)

hostname >nodes
PBS_JOBID=1.server PBS_NODEFILE=$PWD/nodes timeout -s KILL 40 "${run[@]}" --node-timeout 10 sh -c 'seq 1000000; echo 42 >result' >logs/log 2>"$ERR"
status=$?
[[ -e result ]] || fail "the batch script went on without the result, after status $status: $(complaint)"
control && ok
((status == 125)) && grep -q 'cost some of their output' "$ERR" || fail "the status of the batch job is $status: $(complaint)"

timeout -s KILL 40 "${run[@]}" --node-timeout 10 echo precious >>logs/log 2>"$ERR"
status=$?
((status == 125)) || fail "the status is $status: $(complaint)"
[[ $("$FERRY" attach) == precious ]] || fail "the output was not kept"

"${run[@]}" sh -c 'echo stopped; exec sleep 1000' >>logs/log 2>stopped.err &
JOB=$!
await 30 grep -qs 'waits for room' stopped.err || fail "the launcher does not wait"
kill -TERM $JOB
is_gone() { ! job_runs; }
await 30 is_gone || fail "SIGTERM does not end the launcher"
"$FERRY" attach >"$OUT" 2>"$ERR"
status=$?
((status == 143)) && [[ $(<"$OUT") == stopped ]] || fail "after SIGTERM, ferry attach exits with $status: $(complaint)"
ok
