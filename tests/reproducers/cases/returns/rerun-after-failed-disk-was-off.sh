# A node's disk takes an error just after the rank has written its restart file. The node is drained and switched off, and the job ends with no further write. The node returns, and the next job starts.
# Rule (files-go-home.md): until `ferry recover` has run, no ranks start on a first node whose files may be outdated. In a control run the node stays on until the job has ended.
. "$CASES/store.bash"
MOUNT=,errors=remount-ro,commit=600
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 18" >draft; mv draft restart'
break_disk $N0
must_drain $N0
rank 0 'sync restart .'
control || switch_off $N0
end_job
switch_off $N0
unmount_disk $N0
mount_disk $N0
connect $N0
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "the job ended with $JOB_STATUS, and the next job read \"$seen\" in place of \"day 18\""
ok
