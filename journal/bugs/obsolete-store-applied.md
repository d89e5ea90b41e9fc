# An obsolete store was applied after its successor

**Symptom.** `ferry recover --host` removed the result of a job that had ended with 0. After a source's loss of power in the commit, ferry called its shortened log the job's.

**Cause.** Nothing said that a store which could not be removed had a successor.

**Fix.** A store is obsolete once its source notes the commit, or once every rank of its copy is on record at a later epoch. It is then only removed, and the record stays until it is. The highest generation alone would not do, since parted ranks keep an older one alive.

**Cost.** The record of a node that never returns stays until `--gone`. It bars nothing.

**Test.** `returns/old-store-after-the-end`, `records/source-dies-after-commit`.

**Found by.** An independent tester (a model).
