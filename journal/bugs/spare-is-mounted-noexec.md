# A rank's helper failed with `EACCES` after a drain

**Symptom.** The spare's scratch disk was mounted `noexec`. The drain succeeded, and the job then died.

**Cause.** A copy has the flags of the destination's mount, and nobody compared them.

**Fix.** A root that the job uses refuses such a destination, by the name `mounts`. At first only one that held an executable file did. An unused root gets its store in another root that allows programs, if that one's disk is as large.

**Cost.** A program that the rank first makes after the move, in a root that was unused, still fails if there is no such disk. To refuse for an empty `/tmp` too would cost drains that do no harm.

**Test.** `sites/spare-is-mounted-noexec`, `returns/program-built-in-unused-root` and `sites/program-built-for-noexec-spare`.

**Found by.** An independent tester (a model).
