# A drain ended a job whose other rank updated a locked file

**Symptom.** One rank held a `flock`, and another opened, wrote and closed that file in each step. A drain stopped the job with 125.

**Cause.** Any change of the locked bytes counted as proof that an outsider had had the lock. Only a rank that had the file open at one instant was excused.

**Fix.** A change counts only if the lock may have been free. It was not, if the destination shared it before the source could have given up, the source lived to report its release, and no reader made an upgrade of a `flock` fail.

**Cost.** An outsider that writes without the lock no longer stops the job, as it does not under `mpirun`. With a write-only POSIX lock, which is free for a moment, a rank's brief write still does.

**Test.** `state/lock-beside-brief-writer`.

**Found by.** An independent tester (a model).
