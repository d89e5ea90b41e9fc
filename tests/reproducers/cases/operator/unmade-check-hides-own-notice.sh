# MUST MOVE: a health command checks a disk that one cannot check, and after && the site's own notice, which then comes.
# Rule: the node is drained. In a control run the disk can be checked.
. "$CASES/operator.bash"
build ../control/idle.c
! control || mkdir scratch
start -n 2 --health-period 0.2 --health-command 'ferry-health-disk scratch && test ! -e notice-$FERRY_NODE' ./program
touch notice-local1
await 15 node_is local1 drained || fail "15 s after the notice: $(node_states)"
finish
must_be_right "${BOTH[@]}"
