# MUST MOVE: a health command checks a disk, and only then its free room. The directory's name has a typing error.
# Rule (automation.md): the command's status is 126, so nothing is drained, and the spare stays open. A control run has the right name.
. "$CASES/operator.bash"
build ../control/idle.c
mkdir scratch
control && disk=scratch || disk=scrach
touch "$SCRATCH/runs-local2"
start -n 2 --health-period 0.2 --health-command \
  "echo >>$SCRATCH/runs-\$FERRY_NODE; ferry-health-disk $disk && df --output=avail $disk | grep -q '[1-9]'" ./program
await 30 eval '(($(wc -l <"$SCRATCH/runs-local2") >= 8))' || fail "set-up: the health command does not run"
! is_closed local2 || fail "a command whose status is 126 has left: $(node_states)"
drain 1 --timeout 20
finish
must_move "${BOTH[@]}"
