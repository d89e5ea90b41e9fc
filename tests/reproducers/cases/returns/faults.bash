# The faults of the other cases here, for generated.sh. N0 is the first node, and $HOLDER has the rank.
# A fault is a function for each moment at which it acts: FAULT.at_start, .before_move, .after_move, .at_end.
# The length of the list is prime, so that each fault meets each user and number of moves.
FAULTS=(none killed power_loss holder_power_loss failed_disk silent old_image holder_unmounted
  failed_disk_at_end holder_read_only unmounted first_node_rebooted empty_disk none none none none)
# These take changes from the first node's disk. The script is idle with them: no plain shell would keep its work.
DAMAGING=" power_loss failed_disk old_image failed_disk_at_end unmounted empty_disk "

reboot_with() { switch_off $N0; unmount_disk $N0; "$@"; mount_disk $N0; connect $N0; }

killed.at_end() { kill_job; recover; }
power_loss.after_move() { lose_power $N0; connect $N0; }
holder_power_loss.at_end() { kill_job; lose_power $HOLDER; connect $HOLDER; recover; }
failed_disk.before_move() { break_disk $N0; }
failed_disk.after_move() { reboot_with true; }
silent.at_end() { switch_off $N0; end_job; connect $N0; recover; }
old_image.at_start() { inside $N0 sync -f "$DISK"; cp "$SCRATCH/disk-$N0" "$SCRATCH/image"; }
old_image.after_move() { reboot_with cp "$SCRATCH/image" "$SCRATCH/disk-$N0"; }
holder_unmounted.at_end() { kill_job; unmount_disk $HOLDER; recover; mount_disk $HOLDER; ((RECOVER_STATUS == 0)) || recover; }
failed_disk_at_end.before_move() { break_disk $N0; }
failed_disk_at_end.at_end() { end_job; reboot_with true; ((JOB_STATUS == 0)) || recover; }
holder_read_only.at_end() { kill_job; inside $HOLDER mount -o remount,ro "$DISK" || fail "set-up: cannot remount"; recover; }
unmounted.after_move() { unmount_disk $N0; }
unmounted.at_end() { end_job; mount_disk $N0; ((JOB_STATUS == 0)) || recover; }
first_node_rebooted.after_move() { reboot_with true; }
empty_disk.after_move() { reboot_with make_disk "$SCRATCH/disk-$N0"; }
