# A late mount hides a store, and ends the job

**Symptom.** A drain sends a rank to a node that has not mounted its scratch disk yet. The mount then hides the store, and the job ends with 125.

**Cause.** The destination makes its store in the bare mount point.

**Fix.** None yet. Commit bf6e8d1c refused the move if the root had files, and the mount point of its first disk was an empty directory and no mount at the destination. It was undone.
A spare that has no such disk looks the same, as with Debian's empty `/mnt`. A healthy drain was refused after a good dry run, and a node died with its rank while its notice passed in refusals.
It also missed a root without files. A fix must know whether the destination expects a mount there.

**Test.** `returns/spares-disk-is-mounted-late` and `returns/empty-root-under-late-mount`, which are expected to fail. `returns/spare-without-second-disk` and `returns/notice-beside-spare-without-disk` fail with that attempt.

**Found by.** An independent tester (a model).
