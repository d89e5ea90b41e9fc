# The first node's disk fails just after the rank has written its output, so the only copy waits in its store. systemd-tmpfiles cleans the spare.
# Rule: it does not take the store, and `ferry recover` brings the output to the mended disk. A control run has no cleaner.
need systemd-tmpfiles
. "$CASES/site.bash"
MOUNT=,errors=remount-ro
make_site 2
on $N0 'mkdir run; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "nine days" >history'
break_disk $N0
must_drain $N0
end_job
await 60 is_idle $N1 || fail "set-up: the spare's agent does not end"
echo "d $DISK - - - 1s" >"$SCRATCH/clean.conf"
sleep 2
control || inside $N1 systemd-tmpfiles --clean "$SCRATCH/clean.conf"
kill_nodes $N0
unmount_disk $N0
mount_disk $N0
recover
on $N0 'test -s run/history' || fail "the output is not at home, the spare has \"$(on $N1 'find . -name history')\", and recover exited with $RECOVER_STATUS: $SAID"
ok
