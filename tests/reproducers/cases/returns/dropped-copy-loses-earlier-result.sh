# A job reads an earlier job's result, and ends while a health command has closed its first node, so the spare keeps a copy.
# That node's disk is replaced, and filled from a backup that has an older result. The user runs `ferry recover`, and then `--drop-copies`.
# Rule: recover exits 0 only if no first node that answers has an outdated file, and the only copy is never removed. In a control run the disk stays.
. "$CASES/store.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
on $N1 'mkdir run'
cp "$SCRATCH/disk-$N0" "$SCRATCH/image"
on $N0 'echo "day 18" >run/restart; sync -f .'
sleep 2 # so the file is plainly older than the job
start_job -n 1 --spares 1 --health-period 1 --health-command "! test -e $TOP/sick-\$FERRY_NODE"
rank 0 true
touch "$TOP/sick-$N0"
is_drained() { [[ $(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["state"])') == drained ]]; }
await 40 is_drained || fail "set-up: the node is not drained: $(complaint)"
rank 0 'wc -c restart >report; sync -f .'
end_job
((JOB_STATUS == 0)) && grep -q 'keeps a copy' "$ERR" || fail "set-up: status $JOB_STATUS: $(tail -1 "$ERR")"
if ! control; then
  kill_nodes $N0
  unmount_disk $N0
  cp "$SCRATCH/image" "$SCRATCH/disk-$N0"
  mount_disk $N0
fi
recover && recover --drop-copies
inside $N0 grep -rqx "day 18" "$DISK" || inside $N1 grep -rqx "day 18" "$DISK" ||
  fail "recover exited $RECOVER_STATUS, home has \"$(at_home)\", and \"day 18\" is on no node: $SAID"
ok
