# A node whose ranks had all changed one staged file could not be drained

**Symptom.** Four ranks appended to a file that all nodes had alike. The drain failed with "the destination has a different file", or in the commit. Once that left a spare with its copy under a stale name.

**Cause.** Only the first writer had noted the staged contents as its original. At the destination, one arrival's notes made the file look in use to the next. And an abort tried to give the old copy its name back
while another arrival still held the new one there.

**Fix.** Each writer takes its neighbours' originals along. The notes of arrivals from the same node do not count as a use. The old copy gets its name back when the last arrival has dropped the new one.

**Cost.** Two looks into each neighbour's notes for each written file.

**Test.** `process/group-writes-staged-file`, and `process/aborted-commit-restores-copy` for the undoing of an aborted commit.

**Found by.** A tester of files and directories.
