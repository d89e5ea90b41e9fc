# A run in a suspended allocation asked for nodes that were gone

**Symptom.** Under `salloc`, a script reached its next `ferry run` while the allocation was suspended. The run waited for an agent on a node that had left, and gave 125 after 120 s.

**Cause.** Slurm was asked only about running jobs, and its empty answer was read as "no node is gone". The return of files read it so too.

**Fix.** The question covers suspended jobs, so the run asks for the right nodes. That is only a part. An `srun` that has met the suspension is still idle 20 s after the resumption, and in one run the case had not ended after 120 s.

**Cost.** None.

**Test.** `control/run-begins-in-suspended-allocation`, which may still fail.

**Found by.** An independent tester (a model).
