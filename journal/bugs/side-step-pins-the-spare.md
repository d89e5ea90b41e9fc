# A step beside a job keeps its spare from being handed back

**Symptom.** After `ferry srun --overlap true` on all nodes, the running model does not hand back its drained spare.

**Cause.** [The allocation's record](../places.md) notes that the step began there, so the node counts as one with another job's files.

**Fix.** A `ferry srun` with one task on each node gives no place to a node on which another job's step runs and that had none. It counts like a step that stages input before a job with spares.

**Cost.** One more `squeue` for such a step. Files that it leaves on the spare go with that node.

**Test.** `sites/side-step-pins-the-spare`.

**Found by.** An independent tester (a model).
