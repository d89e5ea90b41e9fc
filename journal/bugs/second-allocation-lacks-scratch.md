# A node in a second allocation lacks the job's scratch directory

**Symptom.** A site's Prolog makes `/scratch/$SLURM_JOB_ID` in a directory of root's. A node that has returned in a second allocation can take no rank that works there. The move is refused by name, and the job runs on.

**Cause.** That allocation has another id, so the node has another directory, and the user cannot make the first. A store must lie under its root's own path.

**Fix.** None was tried. It needs a store at another path than its root's, and a mount point for it in a directory that the user cannot write. That is a new feature.

**Test.** `sites/second-allocation-lacks-scratch`, which is expected to fail.

**Found by.** An independent tester (a model).
