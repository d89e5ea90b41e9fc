# Equal input on remounted disks refuses a drain

**Symptom.** Each node has equal input on a disk that is remounted read-only on all of them during the job. A drain is refused until it has `--same-everywhere`.

**Cause.** Since 719399fc [such a disk travels](drain-of-read-only-disk.md), and the destination cannot store it.

**Fix.** None yet, and none was built. To leave out a disk on which nothing has changed would hand the rank the spare's files even where they differ. A fix must compare them. The commit stays, since it ends a wrong answer.

**Test.** `returns/input-disks-made-read-only`, which is expected to fail.

**Found by.** An independent tester (a model).
