# A detached job has moved, and has succeeded. Its first node's disk has no room for the result. The spare is shut down, and saves the output.
# Rule (files-go-home.md): attach does not exit 0 while the result is not at home. In a control run there is room.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo old >run/result'
start_job -n 1 --spares 1 --detach --stdin none --rejoin manual
wait $JOB || fail "set-up: the job did not start"
job_runs() { true; }
rank 0 true
must_drain $N0
control || on $N0 'head -c 45M /dev/zero >other'
rank 0 'head -c 20M /dev/urandom >result; md5sum <result | tee '"$TOP/sum"
agent=$(status nodes 1 pid)
touch "$ORDERS/stop"
await 30 eval 'ferry status | grep -q finished' || fail "set-up: the job did not end"
kill -TERM $agent
await 70 eval '! kill -0 $agent 2>/dev/null' || fail "set-up: the agent stays"
timeout 60 "${AS[@]}" "$FERRY" attach >>"$OUT" 2>>"$ERR"
JOB_STATUS=$?
((JOB_STATUS != 0)) || [[ $(on $N0 'md5sum <run/result') == "$(<sum)" ]] || fail "attach exits 0, but the first node lacks the result"
ok
