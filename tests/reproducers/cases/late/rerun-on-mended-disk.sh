# A node's disk takes an error just after the rank has rewritten its restart file. The node is drained, the job ends, and the disk is mended.
# Rule: the next job does not start on the outdated file. In a control run the disk does not fail.
. "$CASES/site.bash"
MOUNT=,errors=remount-ro
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >new; mv new restart'
control || break_disk $N0
must_drain $N0
end_job
recover
kill_nodes $N0
unmount_disk $N0
mount_disk $N0
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 9" ]] || fail "the job ended with $JOB_STATUS, recover with $RECOVER_STATUS, and the next job read \"$seen\" in place of \"day 9\""
ok
