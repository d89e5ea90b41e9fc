# A job is killed with its only current files on the spare. That host is drained while the file server of $FERRY_HOME/returns stands still.
# Rule (store-records.md): the command says that the host must stay on. In a control run the server does not stall.
need bindfs
AS_USER=0
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME" "$FERRY_HOME/returns" "$SCRATCH/served"
bindfs -f "$SCRATCH/served" "$FERRY_HOME/returns" &
server=$!
await 10 mountpoint -q "$FERRY_HOME/returns" || skip "needs FUSE"
make_site 2
inside $N1 mount -t tmpfs run /run
leave_store
kill_job
control || kill -STOP $server
inside $N1 "$FERRY" drain --here >>"$DRAINS" 2>&1
drain_status=$?
kill -CONT $server
((drain_status != 0)) && grep -q "must stay on" "$DRAINS" || fail "the drain exited $drain_status beside the only copy: $(tail -1 "$DRAINS")"
ok
