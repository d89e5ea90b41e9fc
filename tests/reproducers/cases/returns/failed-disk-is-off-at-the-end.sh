# A node's disk takes an error just after the rank has written its restart file. The node is drained and switched off, and the job ends with no further write.
# Rule (files-go-home.md): the copy and record stay for a silent first node, so that recover mends it. In a control run the node is back before the end.
. "$CASES/store.bash"
MOUNT=,errors=remount-ro,commit=600
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 18" >draft; mv draft restart'
break_disk $N0
must_drain $N0
rank 0 'sync restart .'
switch_off $N0
unmount_disk $N0
mount_disk $N0
[[ $(at_home) != "day 18" ]] || fail "set-up: the disk has lost nothing"
! control || connect $N0
end_job
connect $N0
recover
[[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited $RECOVER_STATUS, and the next job ran on \"$(at_home)\": $SAID"
ok
