# MUST NOT HARM: rank 1 waits for a file server for 22 s within mmap, and its node is asked about a nameless file of rank 0.
# Rule: the job ends with 0. The drain of rank 0 may succeed or exit 1. A control run has the outage too, and does not drain.
. "$CASES/control.inc"
build rank-hangs-in-mmap.c
mkdir other-disk other-view "$SCRATCH"/{disk,view}
ln -s "$SCRATCH/view" view
serve other-disk other-view
serve "$SCRATCH/disk" "$SCRATCH/view"
make_key
for i in 0 1 2; do # No agent sees the processes of another.
  unshare --pid --fork --mount-proc "$FERRY" agent --listen 127.0.0.1$i:7600 --key "$SCRATCH/key" &
  await 10 listens 127.0.0.1$i:7600 || fail "set-up: agent $i did not start"
done
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11,127.0.0.12 --spares 1)
start -n 2 --node-timeout 10 bash -c '((FERRY_RANK == 1)) || { exec 7<>other-view/scratch; rm other-view/scratch; }; exec ./program'
kill -STOP $SERVER
touch remap
sleep 2
drain 0 --timeout 5 &
order=$!
sleep 20
kill -CONT $SERVER
wait $order
DRAIN_STATUS=$?
finish
must_not_harm "${BOTH[@]}"
