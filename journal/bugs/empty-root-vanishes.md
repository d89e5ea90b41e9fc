# A drain takes away a scratch directory that is empty at that moment

**Symptom.** An ordinary user's rank made and removed a file in its scratch directory in each step. The spare lacked that directory, and only root could make it. The drain succeeded, and the next write failed with `ENOENT`.

**Cause.** A root with no file counted as unused, whatever had happened in its top directory. A destination passes over such a root if it cannot write it.

**Fix.** A root counts as used once a name has come or gone at its top since the ranks began to see it. The move is then refused by name. A directory that all may write is exempt, and so is a change that the arrival of a store explains.
A root that the ranks first use after the move still vanishes. Nothing tells it from one that they never use, and a refusal of both would bar every second allocation at a site with `/scratch/$SLURM_JOB_ID`. The store would have to lie outside its root, which has not been tried.

**Cost.** A change by another of the user's processes counts too, and so does a store that has come and gone. A destination that cannot write that root then refuses the move, and the loss of its empty store is reported.

**Test.** `returns/empty-root-vanishes`, `returns/empty-root-used-on-a-spare`, `returns/untouched-root-that-spare-lacks`. `sites/empty-scratch-vanishes` is expected to fail.

**Found by.** An independent tester (a model).
