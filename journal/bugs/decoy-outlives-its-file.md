# A cleaner that took only a decoy ended the job, and barred `ferry recover`

**Symptom.** A moved rank renamed `out.tmp`, or removed its large input. Root's cleaner then took that file's decoy, and no file of the job. The job ended with 125, and its result never came home.

**Cause.** A [decoy](cleaner-by-size-or-name.md) that is gone with its file counts as proof of a cleaner. It was given up only once an hour, so it outlived a file that the ranks removed.

**Fix.** The 125 is [a tie](../ties.md#a-cleaner-that-takes-a-decoy), and stays. `ferry recover` now delivers the store, sets the missing files aside at home, and exits 1.

One attempt was undone. A cleaner must list the store's directory before it finds either of the two, and inotify gives that listing and both removals in their order. A decoy whose file had gone before a listing was given up, and so were those of a store with an inventory.
But a cleaner that goes directory by directory, or a `du` beside it, lists the store between the two removals. The first node then lost its input, with status 0, which is worse than a 125.
A short timer was rejected: it would take a slow cleaner for the ranks, and the ranks for a quick cleaner.

Two more attempts were undone, since an independent tester (a model) showed worse bugs.
In 5f40b568 a decoy proved nothing while each file that had arrived with its ending was still there, under any name. A cleaner then took a new file unnoticed, and the first node lost its input with status 0 (`returns/cleaner-takes-new-file-beside-renamed`).
In 215fe045 such a store went home as additions that replace nothing. The node was then open again, and the next job read the old restart file (`returns/rerun-after-cleaner-took-decoy`).

**Cost.** None.

**Test.** `late/cleaner-takes-only-a-decoy`, `late/decoy-bars-recover`, `late/decoy-of-removed-file-ends-job`. `home/cleaner-goes-by-directory` and `home/cleaner-beside-du` show what the attempt broke.

**Found by.** An independent tester (a model).
