# A directory did not travel if only the spare had a mount there

**Symptom.** `/var/tmp` was a plain directory on the first machine and a tmpfs on the spare. The drain exited 0, the rank found the spare's empty directory, and its later output stayed there.

**Cause.** The search for roots stopped at the mount points of both hosts, but on separate machines only the source's counted as unshared. So one that only the spare had passed for a shared disk. Nodes on one kernel never take that branch.

**Fix.** Another machine's mount points play no part in the search, or in the check of what a job of root's has changed.

**Cost.** A plain directory that the source serves to the destination is now recognised by a trial store, as a disk is. If the destination cannot write it, the drain needs `--same-everywhere`.

**Test.** `returns/spare-mounts-what-source-has-plain`.

**Found by.** An independent tester (a model).
