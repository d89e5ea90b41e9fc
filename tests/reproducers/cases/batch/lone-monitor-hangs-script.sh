# MUST MOVE: a script keeps a monitor running on its nodes, and a node is preempted between two other steps. The next step waits for ever.
# Rule: the preemption costs one drain, and the job ends with 0 and its files. The control run has none.
# Cause: only the monitor's store has the node's files, and a store is delivered only when its run ends.
# SECONDS: 200
. "$CASES/site.inc"
