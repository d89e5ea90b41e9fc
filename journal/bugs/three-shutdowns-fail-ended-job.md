# Three shutdowns turned an ended job's 0 into 125

**Symptom.** The first three nodes of a detached job that had succeeded shut down together. `ferry attach` printed everything, and said that their output might be lost.

**Cause.** Only the root and two children have the table, so the new root could not tell that those nodes had owed nothing.

**Fix.** While no launcher is attached, the ending has a bit for each rank of which nothing is owed, and every node has the ending.

**Cost.** Up to 2 KiB in each heartbeat of such a job, at 16,384 ranks.

**Test.** `control/three-shutdowns-fail-ended-job`.

**Found by.** An independent tester (a model).
