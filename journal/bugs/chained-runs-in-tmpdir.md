# A second run started cold, with no move

**Symptom.** With no `TMPDIR` set, two runs kept their restart file in `${TMPDIR:-/tmp}`. The second did not find it, and exited 0.

**Cause.** Each rank got a new, empty `TMPDIR`. Its files reached `/tmp` only when it ended.

**Fix.** ferry [makes no `TMPDIR`](../no-tmpdir.md).

**Cost.** See that entry.

**Test.** `home/chained-runs-in-tmpdir`.

**Found by.** An independent tester (a model).
