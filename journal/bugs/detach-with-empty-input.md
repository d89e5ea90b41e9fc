# An empty file never ended a detached job's input

**Symptom.** Rank 0 waited for a launcher.

**Cause.** A size of 0 counted as no file.

**Fix.** Any regular file is taken along.

**Cost.** None.

**Test.** `control/detach-with-empty-input`.

**Found by.** An independent tester (a model).
