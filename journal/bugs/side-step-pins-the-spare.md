# A step beside a job keeps its spare from being handed back (open)

**Symptom.** After `ferry srun --overlap true` on all nodes, the running model does not hand back its drained spare.

**Cause.** [The allocation's record](../places.md) notes that the step began there, so the node counts as one with another job's files.

**Fix.** None has been tried. The record does not say whether the step has left files there.

**Cost.** None.

**Test.** `sites/side-step-pins-the-spare`, expected to fail.

**Found by.** An independent tester (a model).
