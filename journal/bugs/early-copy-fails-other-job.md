# One job's early copy ended another job with 125

**Symptom.** Two jobs of one user left a node, which rebooted. The first to end took the other's copies for a prolog's input.

**Cause.** Only a return left news for other jobs.

**Fix.** A return with a new agent reads the other jobs' lists. It leaves out a file that it has only carried, and that such a copy has replaced.

**Cost.** None.

**Tests.** `files/two-jobs-early-copy-is-conflict`, `audit/early-copy-fails-other-job`.

**Found by.** An independent tester (a model).
