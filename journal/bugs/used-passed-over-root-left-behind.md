# A drain left a rank's file on a disk that had been passed over

**Symptom.** A spare could not store an empty root at first. Later the rank wrote a file there, and the disk was remounted read-only. The next drain succeeded, and the rank got `ENOENT`.

**Cause.** Since 962f38e7 a passed-over root that was read-only was dropped without a look at it.

**Fix.** It is dropped only if none of its files has changed since the ranks arrived.

**Cost.** A walk of such a root. If that fails, the root is dropped as before.

**Test.** `returns/used-passed-over-root-left-behind`.

**Found by.** An independent tester (a model).
