# A smaller step made another of the model's nodes an heir

**Symptom.** After a hand-back in a step with fewer ranks, "rank 1 reads part 2".

**Cause.** Each node without a rank in this job counted as a spare, and the job overwrote the allocation's note with that view.

**Fix.** [The allocation's record](../places.md) has the first nodes of all its jobs. Heirs are chosen among the others, if there are any.

**Cost.** Each launch under Slurm reads a small file, and appends to it if it has news.

**Test.** `sites/smaller-run-takes-a-place`.

**Found by.** An independent tester (a model).
