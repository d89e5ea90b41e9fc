# A rank that returned to a node was told that its own file did not exist

**Symptom.** On a FUSE mount with `negative_timeout`, `getxattr` gave `ENOENT` for a file that the rank had made on another node. So did `stat("served/b")` after a lookup of `served/f/b`, where `f` was a file.

**Cause.** The calls for extended attributes did not revalidate their paths. And the revalidation went on past a name that was no directory, and recorded the next name as done in the directory above.

**Fix.** Those calls revalidate, and so do `statfs`, `statvfs`, `lutimes` and the fortified `readlink`. The revalidation stops at such a name.

**Cost.** A few system calls more for each of them, as for `stat`.

**Test.** `process/absence-cached-on-fuse`.

**Found by.** A tester of files and directories, with a fuzzer.
