# A standing agent makes its TMPDIR only once

**Symptom.** A cleaner removes that directory between two jobs. Each later job that has no `TMPDIR` inherits one that does not exist.

**Cause.** An agent that has found the directory at its start does not look again, so that its event loop never waits for that disk.

**Fix.** None. A look at each rank's start passed this case, but lets a stalled disk block the agent and the jobs that it serves. It would have to be made by a worker.

**Cost.** None.

**Test.** `returns/old-tmpdir-removed-between-jobs`, an expected failure. `returns/tmpdir-removed-between-jobs`, whose agents start without the directory, passes.

**Found by.** An independent tester (a model).
