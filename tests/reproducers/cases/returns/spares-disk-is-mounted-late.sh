# A spare has just booted, and its scratch disk is not mounted yet. A drain sends a rank there, and then the mount comes.
# Rule: MUST NOT HARM. In a control run the disk is mounted before the drain.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
unmount_disk $N1
! control || mount_disk $N1
ferry drain $N0 >>"$DRAINS" 2>&1
control || mount_disk $N1
try_rank 0 'echo "day 18" >restart; sync -f .'
await 5 eval '! job_runs' && fail "the mount has ended the job: $(grep -m1 damaged "$ERR")"
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
[[ $(at_home) == "day 18" ]] || fail "the first node has \"$(at_home)\""
ok
