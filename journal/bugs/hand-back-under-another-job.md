# `--hand-back` killed other steps of the allocation

**Symptom.** Two jobs shared an allocation. The first to empty a node shrank the allocation, and Slurm killed the other's rank there.

**Cause.** `Allocations` knew only of its own job.

**Fix.** Before it shrinks the allocation, the watch lists the steps. A node stays if another step began on it, unless that is a ferry job whose
agent has left the node.

**Cost.** Such a node is handed back up to a minute after the other step has ended, or left it.

**Test.** `control/hand-back-under-another-job`, `control/hand-back-under-plain-step`.

**Found by.** The reviews of 0432b01.
