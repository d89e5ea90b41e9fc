# A drained job is killed and started again. The file server of $FERRY_HOME stands still for the first 12 s of that launch, as after a site's loss of power.
# Rule (store-records.md): no rank begins on a node for which an ended job has a live store. In a control run the server does not stall.
need bindfs
AS_USER=0
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME" "$SCRATCH/served"
bindfs -f "$SCRATCH/served" "$FERRY_HOME" &
server=$!
await 10 mountpoint -q "$FERRY_HOME" || skip "needs FUSE"
make_site 2
leave_store
kill_job
if ! control; then
  kill -STOP $server
  (sleep 12; kill -CONT $server) &
fi
seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 cat "$DISK/run/restart" 2>>"$ERR") || ok
[[ $seen == "day 18" ]] || fail "the new job read \"$seen\" and ended with 0"
ok
