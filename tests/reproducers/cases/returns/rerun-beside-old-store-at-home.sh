# A job of ferry 0.2.0 has moved back to its first node, and is killed. ferry is upgraded, and the job is started again.
# Rule (CHANGELOG): `ferry run` refuses a node whose files an ended job still has in a store. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 2
leave_store
ferry undrain $N0
must_drain $N1
sleep 2
kill_job
upgrade
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "the new job read \"$seen\" and ended with 0"
ok
