# MUST MOVE: Slurm signals the job. That reaches the destination before a rank's move, and the source after it.
# Rule: the rank gets it once. A control run moves nothing.
. "$CASES/step_signals.bash"
warn_all_but n1
drain 1 --method "${METHOD:-auto}"
warn_late_node
settle
finish
must_move "rank "{0,1}" got 1"
