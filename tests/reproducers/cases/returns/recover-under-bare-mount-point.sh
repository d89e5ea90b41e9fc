# After a loss of power, `ferry recover` runs before the first node's disk is mounted, and again after.
# The output must end on that disk, and not beneath its mount point.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart; sync restart'
kill_job
if ! control; then
  unmount_disk $N0
  recover && fail "recover exited 0 without the disk: $SAID"
  mount_disk $N0
fi
recover
[[ $RECOVER_STATUS == 0 && $(on $N0 'cat run/restart') == "day 9" ]] || fail "recover exited $RECOVER_STATUS: $SAID"
ok
