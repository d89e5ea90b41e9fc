# A neighbour's growing log got another inode number in a group's move

**Symptom.** In about one move of ten, a rank took the log for rotated.

**Cause.** A file is matched by its path, type and size. The neighbour wrote after the rank had frozen, or ran again first.

**Fix.** After the commit, the size does not count for a file that a neighbour has written.

**Cost.** None.

**Test.** `process/id-of-neighbours-log`, a race: it failed 3 of 6 runs.

**Found by.** A tester of recent fixes.
