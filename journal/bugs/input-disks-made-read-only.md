# Equal input on remounted disks refuses a drain

**Symptom.** Each node has equal input on a disk that is remounted read-only on all of them during the job. A drain is refused until it has `--same-everywhere`.

**Cause.** Since 719399fc [such a disk travels](drain-of-read-only-disk.md), and the destination cannot store it.

**Fix.** The copy lies [outside its root](../stores-outside-roots.md), on another disk. To leave out a disk on which nothing has changed would hand the rank the spare's files even where they differ.

**Test.** `returns/input-disks-made-read-only`.

**Found by.** An independent tester (a model).
