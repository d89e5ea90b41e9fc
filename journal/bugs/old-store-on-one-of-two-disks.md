# One store of ferry 0.2 closed the record for all of its holder's

**Symptom.** `ferry recover` ran before the spare's second disk was mounted. It exited 0 and removed the record, with the output still on that disk.

**Cause.** A record of 0.2 names holders and directories but no stores, so the first store that was found stood for the whole copy.

**Fix.** If one of those directories lies under an empty directory that is no mount, the holder puts the rest of the copy on record as missing, until that has changed or `--gone` names the holder.
To demand a store in each directory was rejected: the record also lists the empty stores in `/tmp` and `/dev/shm`, which each boot clears.

**Cost.** The record identifies no disk, so this is a guess. A scratch directory of the system's disk that an epilog has emptied needs `--gone`, and a mount point with stray files in it is still missed.

**Test.** `returns/old-store-on-one-of-two-disks`.

**Found by.** An independent tester (a model).

**Since then.** The directory need not be empty any more (`returns/old-store-under-littered-mount-point`). So a listed directory on a local disk that has never had a store needs `--gone` too.
