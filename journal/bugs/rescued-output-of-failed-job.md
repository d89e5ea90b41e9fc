# A failed job's output was mostly lost after its node had copied it away

**Symptom.** A detached job failed after 500,000 lines, and its node then got SIGTERM. `ferry attach` printed 45,541 of them, and said nothing of a loss.

**Cause.** A node owed output only for ranks that had exited, and ranks that end with their job never count as exited. The node that had taken the copy had already reported that it was finished, so the root dismissed it as soon as a launcher came.

**Fix.** Once the job has ended, a node owes the output of every rank that it has.

**Cost.** None.

**Test.** `control/rescued-output-of-failed-job`.

**Found by.** An independent tester (a model).
