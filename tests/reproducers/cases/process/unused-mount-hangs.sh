# MUST MOVE: the nodes have a FUSE mount that the job never uses, and whose program waits for a dead server.
# Rule: the drain succeeds, and the job ends with 0 at once.
need bindfs
build quiet.c
mkdir -p $SCRATCH/m/{disk,server,unused}
bindfs -f $SCRATCH/m/disk $SCRATCH/m/server & SERVER=$!
await 30 mountpoint -q $SCRATCH/m/server
bindfs $SCRATCH/m/server $SCRATCH/m/unused
kill -STOP $SERVER
ACCEPT_FUSE=()
start -n 2 ./program
if [[ -n ${ONLY_MOVE:-} ]]; then "$FERRY" move 1 --to local2 >>"$DRAINS" 2>&1; else drain 1; fi
touch stop
job_is_over() { ! job_runs; }
await ${PATIENCE:-60} job_is_over; over=$?
kill -CONT $SERVER
finish
((over == 0)) || fail "ferry run had not ended ${PATIENCE:-60} s after the job; once the server was back it ended with $JOB_STATUS"
must_move
