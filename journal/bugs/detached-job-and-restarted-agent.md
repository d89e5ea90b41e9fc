# A detached job's files wait for `ferry attach`

**Symptom.** If a drained first node's standing agent has restarted, the files stay on the spare, and `ferry recover` exits 1. Release 0.2.0 brought them home.

**Cause.** A first node that does not serve the job now takes a store only on a command's word, and `ferry recover` leaves a job alone that waits for its launcher.

**Fix.** None yet. That rule stays, since without it an outdated copy can delete a result.

**Cost.** None.

**Test.** `returns/detached-job-and-restarted-agent`, an expected failure.

**Found by.** An independent tester (a model).
