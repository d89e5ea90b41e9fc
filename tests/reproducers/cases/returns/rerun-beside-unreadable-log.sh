# A drained job is killed and started again. One of the logs of its stores cannot be read.
# Rule (store-records.md): no rank begins on a node for which an ended job has a live store. In a control run all logs can be read.
AS_USER=1
. "$CASES/store.bash"
make_site 2
leave_store
kill_job
control || chmod 0 "$FERRY_HOME"/returns/*.$N0.stores || fail "set-up: the first node has no log"
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "the new job read \"$seen\" and ended with 0"
ok
