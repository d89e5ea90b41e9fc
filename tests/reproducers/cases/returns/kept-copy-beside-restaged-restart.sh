# A job ends while a health command has closed its first node, so the spare keeps a copy. The node gets a new disk, and its input is staged again.
# Rule: recover exits 0 only if no first node that answers has an outdated file. In a control run nothing is staged.
. "$CASES/kept.bash"
kill_nodes $N0
unmount_disk $N0
make_disk "$SCRATCH/disk-$N0"
mount_disk $N0
control || on $N0 'mkdir run; echo "day 0" >run/restart'
recover && [[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited 0, and the next job ran on \"$(at_home)\": $SAID"
ok
