# A job has succeeded, and its result is on its way home. The node that sends it goes off for good.
# Rule (outages.md): the launcher waits for the node timeout at most, and then exits 125. In a control run the node goes off before the job ends.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo old >run/result'
start_job -n 1 --spares 1 --node-timeout 10
rank 0 true
must_drain $N0
rank 0 'head -c 12000000 /dev/urandom >result; md5sum <result'
slow_link $N1 32mbit
if control; then switch_off $N1; fi
touch "$ORDERS/stop"
await 40 is_staging $N0 || fail "set-up: the return was never seen"
control || switch_off $N1
end_job
((JOB_STATUS == 125)) && grep -q "ferry recover" "$ERR" || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
ok
