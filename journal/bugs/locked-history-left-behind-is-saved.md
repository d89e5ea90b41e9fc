# A script saved the unfinished file that a locking rank had left behind

**Symptom.** A script archived each NetCDF-4 file as soon as HDF5's lock let it. After a drain in mid-month it archived one day of four, with status 0.

**Cause.** The rank's lock goes along with its copy, and the version that stays on the first node has none.

**Fix.** None yet. Two ways were weighed, and neither was tried.

| Way | What stands in the way |
|---|---|
| The drained node's agent holds the lock | It must learn from the holder when the rank lets go, or a script that waits for a plain lock file waits until the job's end. It must also give way to each early copy, and to a rank that comes back |
| The file is [put aside](../early-removals.md) in the commit | That is work on a disk within the commit. A script that opens a lock file or a database by its name would make a new one, which is a conflict |

**Test.** `clients/locked-history-left-behind-is-saved` is expected to fail.

**Found by.** An independent tester (a model).
