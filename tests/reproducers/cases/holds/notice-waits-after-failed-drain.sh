# A health command's drain has failed, since no node was open. A spare is opened, and then the command announces a reclaim in 15 s.
# Rule (deadlines.md): the node is empty in time. In a control run there was no earlier drain.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
NODES+=(--notice 3 --health-period 1 --health-command '! cat sick-$FERRY_NODE 2>/dev/null')
start -n 1 ./program
order drain local1 local2 || fail "set-up: $(last_words)"
if ! control; then
  echo "bad disk" >sick-local0
  await 40 grep -q 'drain of local0 failed' "$ERR" || fail "set-up: the first drain has not failed"
fi
order undrain local2 || fail "set-up: $(last_words)"
echo "ferry-deadline: 15" >sick-local0
BOTH=("rank 0 "{begins,ends})
must_be_empty_within 15 local0
