# No copy stayed for a silent node that had lost output from before the move

**Symptom.** A disk failed just after a write. Its node was drained and switched off, and the job ended with no further write. `ferry recover` exited 0, and the next job read the old file.

**Cause.** A store was kept for a silent node only if the group had changed something since the move.

**Fix.** It is also kept if a file had been written during the job before the group left.

**Cost.** More copies stay until `ferry recover`.

**Test.** `returns/failed-disk-is-off-at-the-end`.

**Found by.** An independent tester (a model).
