# A run leaves a kept copy. The next run finishes the case and removes the restart file, and ends while the first node is off. That node returns with an empty disk.
# Rule: after `ferry recover`, the restart file is still removed. In a control run the first run is not drained.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control || must_drain $N0 --deadline 120
rank 0 'echo "day 18" >restart'
end_job
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo 42 >result; rm restart'
switch_off $N0
end_job
unmount_disk $N0
make_disk "$SCRATCH/disk-$N0"
mount_disk $N0
connect $N0
recover
on $N0 'test -e run/result && test ! -e run/restart' || fail "recover exited $RECOVER_STATUS, and the node has $(on $N0 'cd run; echo *')"
ok
