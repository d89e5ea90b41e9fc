# A drain leaves the files of a read-only disk behind

**Symptom.** After `mount -o remount,ro` of a failing disk, a drain exits 0 and carries none of its files. The rank reads the spare's staged ones.

**Cause.** Only a mount that is writable at the time of the move could hold roots.

**Fix.** The agent follows its mount table, and a mount that has ever been writable during the job still counts. At first it noted the table only when it joined the job, and missed a disk that was mounted later. To count every new read-only mount was rejected, since a backup that an operator mounts would travel. In a directory that users share, `EROFS` is not taken for a lack of rights.

**Cost.** Two descriptors for each job, and a read of the table at each change.

**Test.** `returns/drain-of-read-only-disk`, `returns/drain-of-read-only-shared-disk` and `returns/late-disk-made-read-only`.

**Found by.** An independent tester (a model).
