# A drained job of ferry 0.2.0 has ended without a launcher, after its first node's reboot, and waits for `ferry attach`. ferry is upgraded. The user runs `ferry recover`, and the next job.
# Rule (CHANGELOG): `ferry run` refuses a node whose files an ended job still has elsewhere. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 2
leave_store
await 10 has_record
kill -KILL $JOB
kill_nodes $N0
touch "$ORDERS/stop"
await 20 grep -q 'stay in their store' "$FERRY_HOME/logs/$N1.log" || fail "set-up: the job does not end"
upgrade
recover
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "recover exited $RECOVER_STATUS, and the new job read \"$seen\" and ended with 0"
ok
