# Under Hydra's rules the first SIGINT goes to the ranks. They take it as a request for a checkpoint, and go on. Later the job succeeds, and the node that sends its result home is cut off for a while.
# Rule (files-go-home.md): the launcher waits out a silent holder. It ends with 0, and the result is at home. In a control run there is no signal.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo old >run/result'
mv program obey
printf '#!/bin/sh\ntrap "" INT\nexec "%s/obey" "$@"\n' "$TOP" >program
chmod 755 program
AS=(env --default-signal=INT "${AS[@]}")
start_job -n 1 --spares 1 --emulate hydra
rank 0 true
must_drain $N0
if ! control; then
  kill -INT $JOB
  await 10 grep -q 'the ranks get SIGINT' "$ERR" || fail "set-up: the signal was not passed on"
  sleep 4
fi
rank 0 'head -c 12000000 /dev/urandom >result; md5sum <result'
slow_link $N1 32mbit
touch "$ORDERS/stop"
await 40 is_staging $N0 || fail "set-up: the return was never seen"
cut_off $N1
waits_or_is_gone() { grep -q 'is silent; waiting' "$ERR" || ! job_runs; }
await 60 waits_or_is_gone || fail "set-up: the launcher has not noticed"
connect $N1
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
must_be_right "$(on $N0 'md5sum <run/result')"
