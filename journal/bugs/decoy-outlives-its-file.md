# A cleaner that took only a decoy ended the job, and barred `ferry recover`

**Symptom.** A moved rank renamed `out.tmp`, or removed its large input. Root's cleaner then took that file's decoy, and no file of the job. The job ended with 125, and its result never came home.

**Cause.** A [decoy](cleaner-by-size-or-name.md) that is gone with its file counts as proof of a cleaner. It was given up only once an hour, so it outlived a file that the ranks removed.

**Fix.** A decoy proves nothing while each file that has arrived with its ending is still in the store, under its own name or a new one. That takes times of birth.

A store that has lost only a decoy and files now goes home. Its files replace nothing there and its removals are not applied, since the cleaner may have taken one half of a new state. The status is 125.

After a removal by the ranks, such a cleaner still stops a healthy job. One attempt at that was undone. A cleaner must list the store's directory before it finds either of the two, and inotify gives that listing and both removals in their order. A decoy whose file had gone before a listing was given up, and so were those of a store with an inventory.
But a cleaner that goes directory by directory, or a `du` beside it, lists the store between the two removals. The first node then lost its input, with status 0, which is worse than a 125.
A short timer was rejected: it would take a slow cleaner for the ranks, and the ranks for a quick cleaner.

**Cost.** Once such a decoy is gone, each check walks the store, for up to an hour.

**Test.** `late/cleaner-takes-only-a-decoy`, `late/cleaner-takes-decoy-and-another`, `late/decoy-bars-recover`. `late/decoy-of-removed-file-ends-job` is expected to fail. `home/cleaner-goes-by-directory` and `home/cleaner-beside-du` show what the attempt broke.

**Found by.** An independent tester (a model).
