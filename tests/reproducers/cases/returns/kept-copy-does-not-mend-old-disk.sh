# A job ends while a health command has closed its first node, so the spare keeps a copy. The node's disk is replaced, and filled from last night's backup.
# Rule: recover exits 0 only if no first node that answers has an outdated file, and no job starts on one. In a control run the disk stays.
. "$CASES/kept.bash"
if ! control; then
  kill_nodes $N0
  unmount_disk $N0
  cp "$SCRATCH/image" "$SCRATCH/disk-$N0"
  mount_disk $N0
fi
recover && [[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited 0, and the next job ran on \"$(at_home)\": $SAID"
ok
