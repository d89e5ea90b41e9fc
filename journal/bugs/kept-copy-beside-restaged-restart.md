# A kept copy is not delivered beside input that was staged again

**Symptom.** A first node gets a new disk, and its restart file is staged again. `ferry recover` exits 0, and the next job reads it.

**Cause.** `look_for()` takes any later file for a later version.

**Fix.** A receipt names the root's inode and time of birth, the time and the boot. The holder saves that in the store, and renews it when the node is found to have all files. If the root is another one, a file that was written there counts as a loss, so the copy is delivered beside it, with status 1. A file that came with its time, as from a later job's copy, does not count.

**Cost.** `Summary` and `Traces` have new fields. The output of a run that began on the new disk before any `ferry recover` is a conflict, once. A disk that goes back to an image of itself and is then staged again is not noticed.

**Test.** `returns/kept-copy-beside-restaged-restart`, `returns/kept-copy-haunts-new-disk`. `returns/kept-copy-beside-restaged-backup` has a root that keeps its identity.

**Found by.** An independent tester (a model).

**Since then.** Fixed. An old image lacks [the receipt](../seals.md), so it counts as another root.
