# A run in a suspended allocation asked for nodes that were gone

**Symptom.** Under `salloc`, a script reached its next `ferry run` while the allocation was suspended. The run waited for an agent on a node that had left, and gave 125 after 120 s.

**Cause.** Slurm was asked only about running jobs, and its empty answer was read as "no node is gone". The return of files read it so too.

**Fix.** The question covers suspended jobs.

**Cost.** None.

**Test.** `control/run-begins-in-suspended-allocation`.

**Found by.** An independent tester (a model).
