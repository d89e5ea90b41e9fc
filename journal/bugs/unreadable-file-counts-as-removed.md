# A written file that gave an I/O error was dropped from the move

**Symptom.** After XFS had shut down, a drain succeeded and carried none of the rank's closed files. The program started them
anew, and ended with 0 and half of its results.

**Cause.** Every error of `lstat` but `EACCES` counted as "removed", in the reader of the notes and again in the file table.

**Fix.** Only `ENOENT` and `ENOTDIR` mean that. Any other error refuses the move and names the file. For the other ranks of the
node, such a file counts as written.

**Cost.** A rank with written files on a disk that has shut down cannot move.

**Test.** `disks/unreadable-file-counts-as-removed`.

**Found by.** The reviews of 0432b01.
