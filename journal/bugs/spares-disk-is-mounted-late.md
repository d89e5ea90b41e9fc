# A late mount hides a store, and ends the job

**Symptom.** A drain sends a rank to a node that has not mounted its scratch disk yet. The mount then hides the store, and the job ends with 125.

**Cause.** The destination made its store in the bare mount point.

**Fix.** It refuses the move before the freeze if the root has files, and the mount point of its first disk is an empty directory and no mount here. `/tmp` and `/var/tmp` are exempt.

**Cost.** A spare that has an empty directory in place of such a disk looks the same. It needs any file in that directory, or `--accept mounts`. A mount point with stray files, or of a tmpfs, is not noticed.

**Test.** `returns/spares-disk-is-mounted-late`.

**Found by.** An independent tester (a model).
