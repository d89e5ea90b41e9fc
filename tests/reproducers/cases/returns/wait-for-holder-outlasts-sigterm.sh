# A job has succeeded, and the node that sends its result home goes off. The launcher waits for it, and gets SIGTERM, as from timeout(1).
# Rule (outages.md): a launcher that gets SIGTERM in an outage exits within seconds. In a control run it gets a second one.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo old >run/result'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
rank 0 'head -c 12000000 /dev/urandom >result'
slow_link $N1 32mbit
touch "$ORDERS/stop"
await 40 is_staging $N0 || fail "set-up: the return was never seen"
switch_off $N1
is_gone() { ! job_runs; }
waits_or_is_gone() { grep -q 'is silent; waiting' "$ERR" || is_gone; }
await 50 waits_or_is_gone || fail "set-up: the launcher has not noticed"
kill -TERM $JOB
if control; then sleep 2; kill -TERM $JOB; fi
await 40 is_gone || fail "the launcher still waits 40 s after SIGTERM"
ok
