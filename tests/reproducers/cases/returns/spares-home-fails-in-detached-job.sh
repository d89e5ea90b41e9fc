# All hosts share $FERRY_HOME. In a job with no launcher it turns read-only on the spare alone. A drain goes there, and the job is later killed.
# Rule (store-records.md): the other writers then have the copy on record. In a control run the spare can write.
. "$CASES/detached.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
job_runs() { :; }
start_job -n 1 --spares 1 --detach
rank 0 true
sleep 2
control || inside $N1 mount -o bind,ro "$FERRY_HOME" "$FERRY_HOME" || fail "set-up: cannot mount"
must_drain $N0
rank 0 'echo "day 18" >restart; sync -f .'
kill_nodes $N0 $N1
control || inside $N1 umount "$FERRY_HOME"
must_not_restart_from_old_file
