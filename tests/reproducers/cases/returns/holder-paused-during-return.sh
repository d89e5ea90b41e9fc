# A job has succeeded, and its result is on its way home. The node that sends it is paused for 35 s, far less than the node timeout.
# Rule (README, outages.md): a job waits out a silent node. It ends with 0, and the result is at home. In a control run the pause ends before the job does.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo old >run/result'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
rank 0 'head -c 12000000 /dev/urandom >result; md5sum <result'
slow_link $N1 32mbit
outage() { signal_nodes STOP $N1; sleep 35; signal_nodes CONT $N1; }
if control; then outage; fi
touch "$ORDERS/stop"
await 40 is_staging $N0 || fail "set-up: the return was never seen"
control || outage
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "$(on $N0 'md5sum <run/result')"
