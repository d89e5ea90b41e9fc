# A drain leaves the files of a read-only disk behind

**Symptom.** After `mount -o remount,ro` of a failing disk, a drain exits 0 and carries none of its files. The rank reads the spare's staged ones.

**Cause.** Only a mount that is writable at the time of the move could hold roots.

**Fix.** The agent notes its mounts when it joins the job, and one that was writable then still counts. In a directory that users share, `EROFS` is not taken for a lack of rights.

**Cost.** A disk that is mounted only after the node has joined the job, and then remounted, is still missed.

**Test.** `returns/drain-of-read-only-disk` and `returns/drain-of-read-only-shared-disk`.

**Found by.** An independent tester (a model).
