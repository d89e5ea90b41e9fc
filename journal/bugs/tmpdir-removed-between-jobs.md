# A standing agent makes its TMPDIR only once

**Symptom.** A cleaner removes that directory between two jobs. Each later job that has no `TMPDIR` inherits one that does not exist.

**Cause.** An agent that has found the directory at its start does not look again, so that its event loop never waits for that disk.

**Fix.** A worker makes the directory before a job's first ranks start. A look at each rank's start had passed the case too, but let a stalled disk block the agent and the jobs that it serves.

**Cost.** If that disk stalls, the ranks start 5 s later.

**Test.** `returns/old-tmpdir-removed-between-jobs` and `returns/tmpdir-removed-between-jobs`.

**Found by.** An independent tester (a model).
