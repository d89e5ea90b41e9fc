# `ferry status --watch` outlasted its job

**Symptom.** With a drained node switched off, it printed errors for ever.

**Cause.** It ended only on a refusal from every node.

**Fix.** It also ends when the job is out of reach and its contact file is gone, or its last status showed its end.

**Cost.** None.

**Test.** `operator/watched-status-outlasts-job`.

**Found by.** An independent tester (a model).
