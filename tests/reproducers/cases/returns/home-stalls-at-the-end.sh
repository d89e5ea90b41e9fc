# A drained node is off, and its store has long been on record. The file server of $FERRY_HOME stands still for 36 s, while the launcher calls that node at the end.
# Rule (files-go-home.md): a silent first node leaves the job its status. In a control run the server does not stall.
need bindfs
AS_USER=0
. "$CASES/store.bash"
mkdir -m 700 "$FERRY_HOME" "$SCRATCH/served"
bindfs -f "$SCRATCH/served" "$FERRY_HOME" &
server=$!
await 10 mountpoint -q "$FERRY_HOME" || skip "needs FUSE"
make_site 2
leave_store
await 10 has_record || fail "set-up: the job has no record"
switch_off $N0
sleep 2
if ! control; then
  (sleep 9; kill -STOP $server) &
  (sleep 45; kill -CONT $server) &
fi
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
ok
