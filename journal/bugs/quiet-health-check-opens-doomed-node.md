# A check that could not be made opened a node with a notice

**Symptom.** With `>>log` in the health command, the node opened once its metadata service had been silent for a minute. No release had this bug.

**Cause.** Since 31171d29 only a line of output said that the check had not been made, and that went to the log.

**Fix.** The status says so again. [The second run](silent-service-hides-failed-disk.md) never counts as passed.

**Cost.** None of its own.

**Test.** `operator/quiet-health-check-opens-doomed-node`.

**Found by.** An independent tester (a model).
