# MUST MOVE: a drain has time to spare, and the next has a copy of 10 s and a deadline of 8.
# Rule: only the second says that it is late. Each rank gets one signal, and acts on it before its node is frozen.
build saver.c
mkdir "$SCRATCH/holds"
export FERRY_HOLD_POINTS=$SCRATCH/holds
start -n 2 --late-signal USR1 ./program
control && { finish; must_be_right "0 signals" "0 signals"; }
drain 1 --deadline 3000
grep -q 'miss its deadline' "$DRAINS" "$ERR" && fail "a drain with time to spare was called late"
"$FERRY" undrain "$DRAINED" >/dev/null
touch "$SCRATCH/holds/source.flush"
drain 1 --deadline 8 --bandwidth 4MB/s &
order=$!
await 60 test -e "$SCRATCH/holds/source.flush.held" || fail "set-up: the drain did not get to its flush"
grep -q 'the drain of .* will miss its deadline' "$DRAINS" || fail "the command has not warned"
await 30 grep -q 'will miss its deadline.*SIGUSR1' "$ERR" || fail "the launcher has not warned"
await 30 test -e saved || fail "the ranks have had no signal"
rm "$SCRATCH/holds/source.flush.held"
wait $order || fail "the late drain gave up: $(drain_complaint)"
finish
must_move "1 signals" "1 signals"
