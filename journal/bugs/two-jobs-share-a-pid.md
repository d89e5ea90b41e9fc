# Two jobs on one node had equal pids

**Symptom.** One job's task removed the other's live `scratch.HOST.PID`. Both exited 0.

**Cause.** Each job cut the whole space of pids among its own ranks.

**Fix.** [One space of pids for a node](../pids-of-a-node.md): first processes have the host's pids, and ranges are booked on the node.

**Cost.** Smaller ranges.

**Test.** `apps/two-jobs-share-a-pid`, `PidRange.NoTwoChoicesOfAJobOverlap`.

**Found by.** An independent tester (a model).
