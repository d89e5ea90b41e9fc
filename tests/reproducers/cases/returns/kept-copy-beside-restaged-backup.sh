# A copy is kept. The first node's disk goes back to last night's image, and its input is staged again.
# Rule: recover exits 0 only if no first node that answers has an outdated file. In a control run nothing is staged.
. "$CASES/kept.bash"
kill_nodes $N0
unmount_disk $N0 && cp "$SCRATCH/image" "$SCRATCH/disk-$N0" && mount_disk $N0
control || on $N0 'echo "day 0" >run/restart'
recover && [[ $(at_home) != "day 18" ]] && fail "recover exited 0 with \"$(at_home)\" at home: $SAID"
ok
