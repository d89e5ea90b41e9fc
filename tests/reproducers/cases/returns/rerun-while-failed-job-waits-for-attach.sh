# A job has no launcher. The spare that has its rank reboots, so the job fails, and another node keeps the status for `ferry attach`.
# The user runs `ferry recover`, and the job again. All nodes are up.
# Rule (files-go-home.md): no job starts on outdated files. In a control run the user attaches first.
. "$CASES/store.bash"
make_site 3
for node in $N0 $N1; do on $node 'mkdir run; echo "day 0" >run/restart; sync -f .'; done
start_job -n 2 --spares 1
rank 0 true
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
await 10 has_record
kill -KILL $JOB
lose_power $N2
connect $N2
has_no_rank() { ! pgrep -x program >/dev/null; }
await 60 has_no_rank || fail "set-up: the job does not end"
! control || ferry attach >>"$OUT" 2>>"$ERR"
is_up_to_date() { [[ $(at_home) == "day 18" ]]; }
await 10 is_up_to_date
recover
! is_up_to_date && next_job_runs && fail "recover exited $RECOVER_STATUS, and the next job ran on \"$(at_home)\": $SAID"
ok
