# A file that a neighbour had written got another inode number

**Symptom.** Rank 1 wrote a local file, and rank 0 asked for its status. After both had moved, rank 0 saw another `st_ino`.

**Cause.** The destination looked for rank 0's files by their paths before the commit. The file that rank 1 brings has its name only after that.

**Fix.** A rank that shares local files looks for them again just before it runs.

**Cost.** One `statx` within the commit for each local file that such a rank knows, if the destination has another disk.

**Test.** `process/id-of-neighbours-file`.

**Found by.** A tester of the moves of files.
