# A rank's helper failed with `EACCES` after a drain

**Symptom.** The spare's scratch disk was mounted `noexec`. The drain succeeded, and the job then died.

**Cause.** A copy has the flags of the destination's mount, and nobody compared them.

**Fix.** A root that holds an executable file refuses such a destination, by the name `mounts`.

**Cost.** A program that the rank first makes after the move still fails. To refuse for an empty `/tmp` too would cost drains that do no harm.

**Test.** `sites/spare-is-mounted-noexec`.

**Found by.** An independent tester (a model).
