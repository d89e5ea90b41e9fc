# An interrupted drain of several nodes never began

**Symptom.** The command said that the drain continues, but the node stayed closed with its rank.

**Cause.** The command first only closes all nodes, and was interrupted before its second order.

**Fix.** The first order carries the drain, which the agent begins by itself after 4 s at most.

**Cost.** None.

**Test.** `operator/interrupted-drain-of-two-never-begins`.

**Found by.** An independent tester (a model).
