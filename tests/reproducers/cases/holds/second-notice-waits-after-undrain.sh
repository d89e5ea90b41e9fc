# A health command fails for a moment, and its node is drained, opened again and gets its rank back. Then the command fails for a reclaim that names no time.
# Rule (automation.md): such a drain has --notice as its deadline. In a control run `ferry drain` has emptied the node the first time.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
NODES+=(--notice 15 --health-period 1 --health-command '! cat sick-$FERRY_NODE 2>/dev/null')
start -n 1 ./program
if control; then order drain local0; else echo "false alarm" >sick-local0; fi
await 20 node_is local0 drained || fail "set-up: the first drain has not ended"
rm -f sick-local0
sleep 3
order undrain local0 && order move 0 --to local0 || fail "set-up: $(last_words)"
echo "preempted" >sick-local0
BOTH=("rank 0 "{begins,ends})
must_be_empty_within 15 local0
