# A result of root's stayed on a disk that only the spare had

**Symptom.** `/scratch` was plain on the first node and a mount on the spare. The job worked in `/scratch/run`, and wrote `/scratch/results` after the drain. That stayed there, with status 0.

**Cause.** Only the working directory was a root, and nothing watches such a disk. Before 42f25a09 this drain failed.

**Fix.** For root, the destination's local mount point above a working directory is a root.

**Cost.** A job that works elsewhere and writes on such a disk is still not told.

**Test.** `returns/roots-result-on-disk-of-spare`.

**Found by.** An independent tester (a model).

**Later.** That job was not told, and nor was one whose second spare had that disk. Now [every local disk is watched, and the directory above a working directory is the root on any spare](../roots-of-root.md) (`returns/roots-result-on-unrelated-disk-of-spare`, `returns/roots-result-on-disk-of-second-spare`, `returns/roots-result-on-disk-of-passed-spare`).
