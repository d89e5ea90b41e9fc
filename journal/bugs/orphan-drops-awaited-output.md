# A node dropped output that a launcher was waiting for

**Symptom.** With a short `--keep-output` and a slow reader, the death of the root made its child drop its output at once.

**Cause.** That time counted from the job's end, and an orphan is without a launcher from its first instant.

**Fix.** It counts from the loss of the launcher if that is later, with some seconds more for a search.

**Cost.** None.

**Test.** `control/orphan-drops-awaited-output`.

**Found by.** An independent tester (a model).
