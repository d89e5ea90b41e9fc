# Two jobs booked the same memory for their files

**Symptom.** `ferry drain --here` moved two jobs' ranks, each with 500 MiB of files on tmpfs, to a node with 900 MiB. The OOM killer ended a job. With 500 MiB of heap each and `--accept peak-memory`, it ended the moves.

**Cause.** An agent [told other jobs](peaks-of-two-jobs.md) only of the first part of a booking, and not of what it added for files, a twin or streams. Where peaks did not count, it did not ask other jobs at all.

**Fix.** Each addition is published. A claim also states what the arriving ranks need at once, and every booking counts that.

**Cost.** A few more readings of `/proc/net/unix` for each move. Files count twice between their arrival and the end of their move. A claim's name has one more number, so agents of an older build do not see it.

**Test.** `memory/files-of-two-jobs` and `memory/heaps-of-two-jobs`.

**Found by.** A tester of recent fixes.
