# `ferry recover` with a read-only home left a record that could never close

**Symptom.** It delivered the files and exited 0. Every later one exited 1, since the copy was gone.

**Cause.** The store was removed although no log could take its receipt.

**Fix.** If the command cannot write to the directory of records, the files go home, the store stays, and the status is 1.

**Cost.** None.

**Test.** `returns/recover-with-read-only-home`.

**Found by.** An independent tester (a model).
