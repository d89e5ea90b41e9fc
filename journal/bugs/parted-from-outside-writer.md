# A move parts a rank from a process outside the job that writes the same file

**Symptom.** A rank and another process on its node appended to one file of a file server in turns. After a drain one overwrote the other's line, and the job exited 0.

**Cause.** The two relied on their node's cache for the file's size. ferry counts only ranks as writers of a file on a file server.

**Fix.** None, and none was tried. A look at the node's other processes would find only those that have the file open just then.

**Cost.** None.

**Test.** `process/parted-from-outside-writer` is expected to fail.

**Found by.** A reader of the manual, which had named the gap.
