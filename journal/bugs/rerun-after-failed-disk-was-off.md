# The next job began on a failed disk that had been off

**Symptom.** A disk lost output from before the move, and its node was off when the job ended. The store was kept, but the next job ran there on the old restart file.

**Cause.** A settled store barred its node only for changes since the move. One that a failing disk had refused also did so for earlier output.

**Fix.** Both now ask whether output left with the group.

**Cost.** A node that was silent at the end needs `ferry recover` before the next job whenever the job had written there.

**Test.** `returns/rerun-after-failed-disk-was-off`.

**Found by.** An independent tester (a model).
