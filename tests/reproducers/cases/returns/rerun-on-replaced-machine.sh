# A drained first node is replaced, and the job is later killed. It is started again as it was, on the old machine, while its synced restart file is still in the spare's copy.
# Rule (store-records.md): no rank begins on a node for which an ended job has a live store. In a control run the node is not replaced.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
leave_store
control || ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
sleep 2
kill_job
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $HOSTS --spares 1 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "the new job read \"$seen\" and ended with 0"
ok
