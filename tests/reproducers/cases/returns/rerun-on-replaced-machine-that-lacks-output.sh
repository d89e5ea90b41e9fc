# A first node's disk fails, and so takes no seal. The node is drained and replaced, and the job only adds a file. It is started again on the old machine.
# Rule (seals.md): that machine lacks the job's output, and is barred. In a control run it has got an empty disk, and takes the job.
MOUNT=,errors=remount-ro
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
on $N0 'mkdir run; echo grid >run/grid; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
break_disk $N0
must_drain $N0
rank 0 'echo "day 18" >restart'
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
end_job
on $N2 'grep -qx "day 18" run/restart' || fail "set-up: the successor lacks the files: $(complaint)"
kill_nodes $N0
unmount_disk $N0
! control || make_disk "$SCRATCH/disk-$N0"
mount_disk $N0
control && next_job_runs && ok
! next_job_runs || fail "a job has begun without the restart file"
grep -q 'was replaced in job' "$ERR" || fail "the launch gives another reason: $(tail -1 "$ERR")"
ok
