# A result of root's stayed on a disk that only the spare had

**Symptom.** `/scratch` was plain on the first node and a mount on the spare. The job worked in `/scratch/run`, and wrote `/scratch/results` after the drain. That stayed there, with status 0.

**Cause.** Only the working directory was a root, and nothing watches such a disk. Before 42f25a09 this drain failed.

**Fix.** For root, the destination's local mount point above a working directory is a root.

**Cost.** A job that works elsewhere and writes on such a disk is still not told.

**Test.** `returns/roots-result-on-disk-of-spare`.

**Found by.** An independent tester (a model).

**Still open.** That job is not told, and nor is one whose second spare has that disk (`returns/roots-result-on-unrelated-disk-of-spare`, `returns/roots-result-on-disk-of-second-spare`). Both need a watch on the spare's own disks, which has not been tried.
