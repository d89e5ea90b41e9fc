# A job works in a /tmp on disk, and ends during its first node's turn in `ferry roll --reboot`. The boot empties that directory, as Debian's does.
# Rule: recover exits 0 only if no first node that answers lacks the job's output. In a control run the node gets a new file system instead.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo input >run/input'
start_job -n 1 --spares 1
rank 0 true
ferry roll $N0 --reboot --exec "touch $TOP/patching; sleep 100" >>"$DRAINS" 2>&1 &
await 60 test -e patching || fail "set-up: the roll's command does not begin: $(drain_complaint)"
rank 0 'echo 42 >result'
end_job
kill_nodes $N0
renew_boot_id $N0
if control; then
  unmount_disk $N0 && make_disk "$SCRATCH/disk-$N0" && mount_disk $N0
else
  on $N0 'find . -mindepth 1 -delete'
fi
recover && ! on $N0 'test -s run/result' && fail "the job ended with $JOB_STATUS and recover with 0, and the result has no name: $SAID"
ok
