# The shared memory of a rank whose arrival is called off counts in the peak of a rank that was there before.
# MUST MOVE: rank 1 never has over 20 MiB, and the spare has 80. In a control run nothing arrives.
# Cause: PassingFiles::note starts anew only if the set of live ranks changes, and one that arrives is not yet in it.
. "$CASES/memory-limit.inc"
build
limit_nodes_0_and_2 80
echo $((300 << 20)) >"$CGROUP/0/$LIMIT_FILE"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.11,127.0.0.10,127.0.0.12 --spares 1)
start -n 2 --slots 2 --map-by node ./program
shared_mebibytes() { echo $(($(sed -n 's/^shmem //p' "$CGROUP/0/memory.stat") >> 20)); }
has_most() { (($(shared_mebibytes) > 120)); }
has_none() { (($(shared_mebibytes) < 20)); }
if ! control; then
  "$FERRY" drain 127.0.0.11 --to 127.0.0.10 --bandwidth 20MB/s --method stop-and-copy &
  await 60 has_most && "$FERRY" cancel 127.0.0.11 && ! wait $! && await 30 has_none || fail "set-up: no move was called off"
fi
CONTROL=0 drain 1 --to 127.0.0.12
finish
must_move done done
