# A moved rank writes a secret in its private directory, and the spare keeps a copy. The first node gets a new disk, on which a prolog makes that directory.
# Rule: after `ferry recover`, no other user can read the secret. In a control run no prolog makes it.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir -m 700 run'
sleep 1 # so the two disks are not born in the same second
start_job -n 1 --spares 1
rank 0 true
must_drain $N0 --deadline 120
rank 0 'umask 022; echo secret >token'
end_job
kill_nodes $N0
unmount_disk $N0
make_disk "$SCRATCH/disk-$N0"
mount_disk $N0
control || on $N0 'mkdir -m 755 run'
recover && on $N0 'grep -qx secret run/token' || fail "set-up: recover exited $RECOVER_STATUS without the file: $SAID"
! inside $N0 setpriv --reuid 65533 --regid 65533 --clear-groups grep -qsx secret "$DISK/run/token" ||
  fail "another user has read the secret, whose directory has the mode $(on $N0 'stat -c %a run')"
ok
