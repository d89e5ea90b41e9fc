# MUST MOVE: Slurm signals the job. A rank leaves its node before that gets the signal, and moves on at once. The node is then switched off.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/step_signals.bash"
warn_all_but n1
drain 1
control || "$FERRY" move 1 --to n0 --oversubscribe >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
if control; then warn_late_node; else power_off 1; fi
settle
finish
must_move "rank "{0,1}" got 1"
