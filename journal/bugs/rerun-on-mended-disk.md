# The next job read an outdated restart file from a mended disk

**Symptom.** A disk failed just after the rank had rewritten its restart file, and the node was drained. The job and `ferry recover` exited 0. Once the disk was mended, the next job read the old file.

**Cause.** A copy that was held back for a failed disk always counted as outdating nothing, and left the verdict complete.

**Fix.** It bars new ranks if it has files that were written during the job. `ferry recover` exits 1 until the disk has been checked, and does not call its files up to date.

**Cost.** Such a node needs `ferry recover` before the next job, even if its disk has lost nothing.

**Test.** `late/rerun-on-mended-disk`.

**Found by.** An independent tester (a model).
