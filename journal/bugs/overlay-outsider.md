# A rank was parted from a process that had mapped the same file on overlayfs

**Symptom.** The drain succeeded, the other process stored 7, and the rank read 0.

**Cause.** Other processes' mappings were matched by device and inode number. With layers on two file systems, `/proc/PID/maps` has another device than `stat`.

**Fix.** A mapping also matches if it has the file's path, and that leads to the same file in the other process. A file without a name matches by its last path and its inode number.

**Cost.** A comparison of paths for each shared mapping on the node.

**Test.** `process/overlay-outsider`.

**Found by.** A tester of files.
