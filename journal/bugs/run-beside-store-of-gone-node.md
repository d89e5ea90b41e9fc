# A run began cold beside the store of a node that had left

**Symptom.** After a hand-back the job was killed, and the script tried again without `ferry recover`. That run was not refused, and a rank found no restart file. The status was 0.

**Cause.** The guard looked for a store's first node among the new job's nodes, and a node that has left is never among them.

**Fix.** A job is refused too while a node that has left its allocation has files in a store of an ended job of that allocation. A settled store does not count, since its files have their names.

**Cost.** Every later job of that allocation is refused until `ferry recover` has run, also one that needs none of those files.

**Test.** `sites/run-beside-store-of-gone-node`.

**Found by.** An independent tester (a model).
