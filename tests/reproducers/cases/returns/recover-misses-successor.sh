# Each host has its own records. In a job with no launcher the drained first node is replaced. The job is later killed, recovered and started on the new machine.
# Rule (patching.md, store-records.md): files go to their first node's successor, and no rank begins there on outdated ones. In a control run the job has its launcher.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
"${AS[@]}" mkdir -p -m 700 "$FERRY_HOME" "$FERRY_HOME/returns"
for node in $N0 $N1 $N2; do inside $node mount -t tmpfs -o uid=$OWNER,mode=700 own "$FERRY_HOME/returns"; done
on $N2 'mkdir run'
job_runs() { :; }
leave_store $(control || echo --detach)
ferry replace $N0 $N2 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
sleep 3
if control; then kill_job; else kill_nodes $N0 $N1; fi
kill_nodes $N2
recover
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N2,$N1 --spares 1 -n 1 --wdir "$DISK/run" sh -c 'cat restart || echo nothing' 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "recover exited $RECOVER_STATUS, and the new job read \"$seen\" and ended with 0: $SAID"
ok
