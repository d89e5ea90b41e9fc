# One command drains two nodes, of which the spare is slow to answer. It gets Ctrl-C, and the user gives `ferry cancel`, as the command advises.
# Rule (ferry-cancel(1)): the ranks run on where they were, and the node takes ranks again. A control run gives `ferry undrain` instead.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
NODES=(--local 4 --spares 2)
start -n 2 ./program
slow=$(node_field local3 pid)
kill -STOP "$slow"
env --default-signal=INT "$FERRY" drain local1 local3 >>"$DRAINS" 2>&1 &
sleep 1
kill -INT $!
wait $!
kill -CONT "$slow"
is_closed local1 || fail "set-up: local1 was not closed"
if control; then order undrain local1; else order cancel ${NAMED:+local1}; fi || fail "set-up: $(last_words)"
await 15 node_is local1 drained
is_closed local1 && fail "after \"$(last_words 2)\", exit 0, local1 is $(node_field local1 state) with ranks [$(ranks_on local1)]"
finish
must_be_right "${BOTH[@]}"
