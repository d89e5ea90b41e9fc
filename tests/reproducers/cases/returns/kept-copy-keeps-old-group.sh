# A moved rank gives its directory another group, writes a secret there, and updates its restart file. A health command has closed its first node, so the spare keeps a copy.
# That node's disk is replaced, and filled from last night's backup. The user runs `ferry recover`.
# Rule: no other user can read the secret. In a control run the disk stays.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir -m 755 run; mkdir -m 750 run/out; chgrp 65533 run/out; echo "day 0" >run/restart; sync -f .'
on $N1 'mkdir run'
cp "$SCRATCH/disk-$N0" "$SCRATCH/image"
start_job -n 1 --spares 1 --health-period 1 --health-command "! test -e $TOP/sick-\$FERRY_NODE"
rank 0 true
touch "$TOP/sick-$N0"
await 40 grep -q "is drained" "$ERR" || fail "set-up: the node is not drained: $(complaint)"
rank 0 'chgrp 0 out; umask 022; echo secret >out/token; echo "day 18" >restart; sync -f .'
end_job
((JOB_STATUS == 0)) && grep -q 'keeps a copy' "$ERR" || fail "set-up: status $JOB_STATUS: $(tail -1 "$ERR")"
if ! control; then
  kill_nodes $N0
  unmount_disk $N0
  cp "$SCRATCH/image" "$SCRATCH/disk-$N0"
  mount_disk $N0
fi
recover
on $N0 'grep -rqx secret run' || fail "set-up: recover exited $RECOVER_STATUS without the file: $SAID"
! inside $N0 setpriv --reuid 65533 --regid 65533 --clear-groups grep -rqsx secret "$DISK/run" ||
  fail "recover has put the secret into a directory of mode $(on $N0 'stat -c %a run/out'), and another user has read it"
ok
