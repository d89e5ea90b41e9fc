# A cleaner that took only a decoy ended the job, and barred `ferry recover`

**Symptom.** A moved rank renamed `out.tmp`, or removed its large input. Root's cleaner then took that file's decoy, and no file of the job. The job ended with 125, and its result never came home.

**Cause.** A [decoy](cleaner-by-size-or-name.md) that is gone with its file counts as proof of a cleaner. It was given up only once an hour, so it outlived a file that the ranks removed.

**Fix.** A cleaner must list the store's directory before it finds either of the two, and inotify gives that listing and both removals in their order. A decoy whose file had gone before a listing is given up. A store that waits has an inventory, so its decoys no longer count.
A short timer was rejected: it would take a slow cleaner for the ranks, and the ranks for a quick cleaner.

**Cost.** Up to 17 more inotify watches for each root of a store. A file that goes with its directory's rename, or while it is open or has another link, is noticed up to a second late. The store of a killed agent keeps the decoys that it had.

**Test.** `late/cleaner-takes-only-a-decoy`, `late/decoy-bars-recover`.

**Found by.** An independent tester (a model).
