# `--timeout` failed a job that had finished

**Symptom.** A job without a launcher succeeded in time, while an empty node was cut off. `ferry attach` later gave 110.

**Cause.** Since [the agents keep the limit](timeout-lost-by-attach.md), each stopped the job at that time unless it knew of an end. The node came back as the root, and its ending counted.

**Fix.** An agent stops the job only if it has a rank that has not exited and cannot have moved away. Any other looks again each second, since a rank may arrive.

**Cost.** If all hosts are silent and the first launcher has gone, the job ends when one of them answers, or at the node timeout.

**Test.** `control/timeout-fails-finished-job`.

**Found by.** An independent tester (a model).
