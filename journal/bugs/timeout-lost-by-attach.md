# `--timeout` went with the first launcher

**Symptom.** After `ferry attach`, the job never ended.

**Cause.** Only that launcher had a timer.

**Fix.** The limit is in the job's spec, and every agent keeps it. An agent that joins later is told how much has been used.

**Cost.** None.

**Test.** `control/timeout-lost-by-attach`.

**Found by.** An independent tester (a model).
