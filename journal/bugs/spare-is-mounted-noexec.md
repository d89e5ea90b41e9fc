# A rank's helper failed with `EACCES` after a drain

**Symptom.** The spare's scratch disk was mounted `noexec`. The drain succeeded, and the job then died.

**Cause.** A copy has the flags of the destination's mount, and nobody compared them.

**Fix.** A root that the job uses refuses such a destination, by the name `mounts`. At first only one that held an executable file did. An unused root gets its store in another root that allows programs, if that one's disk is as large.

**Cost.** A program that the rank first makes after the move, in a root that was unused, still fails if there is no such disk. To refuse for an empty `/tmp` too would cost drains that do no harm.

**A smaller disk.** Commit fc17977a puts that store on any disk that allows programs, and the next commit removes that. The helper then ran (`returns/program-built-in-largest-noexec-root`).
But a job that only writes 32 MiB of data in a root of 64 MiB got `ENOSPC` on the other disk, of 16 MiB (`returns/data-in-unused-noexec-root`). The two jobs look the same at the move.

**Test.** `sites/spare-is-mounted-noexec`, `returns/program-built-in-unused-root` and `sites/program-built-for-noexec-spare`.

**Found by.** An independent tester (a model).
