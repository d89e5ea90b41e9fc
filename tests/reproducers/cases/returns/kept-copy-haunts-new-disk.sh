# A kept copy has been delivered to a new disk. A later run writes the restart file there, and the user then removes it.
# Rule (store-records.md): `ferry recover` takes neither for a loss. In a control run the disk stays.
. "$CASES/kept.bash"
kill_nodes $N0
control || { unmount_disk $N0 && make_disk "$SCRATCH/disk-$N0" && mount_disk $N0; }
must_recover
on $N0 'echo "day 36" >run/restart'
recover && [[ $(on $N0 'cat run/*') == "day 36" ]] || fail "recover exited $RECOVER_STATUS, and home has $(on $N0 'cd run; echo *'): $SAID"
on $N0 'rm run/restart'
for _ in 1 2; do
  recover && on $N0 'test -z "$(ls run)"' || fail "recover exited $RECOVER_STATUS, and home has $(on $N0 'cd run; echo *'): $SAID"
done
ok
