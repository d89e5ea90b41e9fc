# Each node has a second disk, on which the job has no files. A spare has just booted, and mounts that disk only after a drain has sent a rank there. The job then writes its result on it.
# Rule: MUST NOT HARM. In a control run the disk is mounted before the drain.
. "$CASES/site.bash"
make_site 2
mkdir results
chown $OWNER results
mount_results() { make_disk "$SCRATCH/results-$1" && inside $1 sh -ec "mount -o loop '$SCRATCH/results-$1' '$TOP/results'; rmdir '$TOP/results/lost+found'"; }
mount_results $N0
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
! control || mount_results $N1
ferry drain $N0 >>"$DRAINS" 2>&1
control || mount_results $N1
try_rank 0 "echo 42 >'$TOP/results/result'"
await 5 eval '! job_runs' && fail "the mount has ended the job: $(grep -m1 damaged "$ERR")"
end_job
on $N0 "test -s '$TOP/results/result'" || fail "the job ended with $JOB_STATUS, and its result is not at home: $(tail -1 "$ERR")"
must_be_right
