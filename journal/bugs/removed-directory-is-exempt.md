# A rank found another's directory where it had removed its own

**Symptom.** A rank made `out`, moved, removed it, and was drained to a node with an earlier job's `out`. The drain exited 0, and the rank appended to that job's files.

**Cause.** The comparison of directories left out the path of each directory that the rank had left on an earlier node and removed since. But an arrival removes only that very directory.

**Fix.** The comparison passes over a directory only if it has that path, inode number and time of birth. Anything else there refuses the move, as any other difference does.

**Cost.** Such moves need `--accept local-files`.

**Test.** `process/removed-directory-is-exempt`.

**Found by.** A tester of files and directories.
