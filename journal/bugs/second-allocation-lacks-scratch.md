# A node in a second allocation lacks the job's scratch directory

**Symptom.** A site's Prolog makes `/scratch/$SLURM_JOB_ID` in a directory of root's. A node that has returned in a second allocation can take no rank that works there. The move is refused by name, and the job runs on.

**Cause.** That allocation has another id, so the node has another directory, and the user cannot make the first. A store had to lie under its root's own path.

**Fix.** The store lies [outside its root](../stores-outside-roots.md), and the ranks see it in a cover.

**Test.** `sites/second-allocation-lacks-scratch`.

**Found by.** An independent tester (a model).
