# A late mount hides a store, and ends the job

**Symptom.** A drain sends a rank to a node that has not mounted its scratch disk yet. The mount then hides the store, and the job ends with 125.

**Cause.** The destination makes its store in the bare mount point.

**Fix.** If the first node's mount point, or one in the destination's fstab, is a plain directory at the destination, the store lies [outside its root](../stores-outside-roots.md), on the same disk. That needs no guess whether a mount will come.
Earlier, commit bf6e8d1c refused the move if the root had files, and the mount point of its first disk was an empty directory and no mount at the destination. It was undone.
A spare that has no such disk looks the same, as with Debian's empty `/mnt`. A healthy drain was refused after a good dry run, and a node died with its rank while its notice passed in refusals.
It also missed a root without files.

**Test.** `returns/spares-disk-is-mounted-late`, `returns/empty-root-under-late-mount`, `returns/late-mount-on-littered-directory`, `returns/late-mount-known-only-to-fstab` and `returns/late-mount-above-root`. `returns/spare-without-second-disk` and `returns/notice-beside-spare-without-disk` fail with that attempt.

**Found by.** An independent tester (a model).

**Limit,** after [an attempt](../remedies-for-file-limits.md#removed). A mount that neither the first node nor the fstab has still hides the store.
