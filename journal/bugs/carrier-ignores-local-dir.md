# Files that needed `--local-dir`, or over ten minutes, did not move between runs

**Symptom.** The carrier's drain was refused or ended, and the job was cancelled.

**Cause.** The carrier had none of the earlier runs' options, and a fixed time limit.

**Fix.** The record keeps `--local-dir`, `--same-everywhere` and `--accept`. The limit does not run during the drain.

**Cost.** None.

**Test.** `batch/carrier-ignores-local-dir`. The time limit has none.

**Found by.** An independent tester (a model).
