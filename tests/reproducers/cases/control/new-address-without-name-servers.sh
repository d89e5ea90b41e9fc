# MUST MOVE: a node has returned with another address and taken a rank. All name servers die, and the node is drained.
# Rule: the drain succeeds, and the job ends with 0. A control run keeps the servers.
. "$CASES/control.inc"
build idle.c
return_n1_with_new_address
"$FERRY" move 1 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: the rank did not return"
control || touch silent-10.9.0.{1,2}
"$FERRY" drain n1 --timeout 60 >"$DRAINS" 2>&1
DRAIN_STATUS=$?
finish
must_move "${BOTH[@]}"
