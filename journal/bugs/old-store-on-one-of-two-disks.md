# One store of ferry 0.2 closes the record for all of its holder's

**Symptom.** `ferry recover` ran before the spare's second disk was mounted. It exited 0 and removed the record, with the output still on that disk.

**Cause.** A record of 0.2 names holders and no stores, so the first store that is found stands for the whole copy.

**Fix.** None yet, and none was built. Neither the record nor a store lists the other roots. A working directory that the holder lacks is no proof of a missing disk, since the job may have removed it. `ferry recover --host` finds the store later.

**Cost.** None.

**Test.** `returns/old-store-on-one-of-two-disks`, which is expected to fail.

**Found by.** An independent tester (a model).
