# MUST NOT HARM: a rank holds a flock for its whole life. A rank of another ferry job has that file open, and could try the lock at any time.
# Rule: the drain is refused by name while that job runs, and succeeds afterwards.
build ../control/idle.c
start -n 2 sh -c 'exec flock lock$FERRY_RANK ./program'
FERRY_HOME=$SCRATCH/other "$FERRY" run --local 1 --bind-to none -n 1 sh -c 'exec 3<lock1; touch opened; until [ -e enough ]; do sleep 0.1 3<&-; done' &
other=$!
await 30 test -e opened || fail "set-up: the other job did not start"
drain 1 --timeout 5
control || grep -q 'lock1, which process .* outside the job has open.*--accept lock-gap' "$DRAINS" ||
  fail "no refusal names the other job's rank: $(head -1 "$DRAINS")"
touch enough
wait $other
DRAIN_STATUS=0
drain 1
finish
must_move "rank "{0,1}" "{begins,ends}
