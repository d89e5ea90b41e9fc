# A move parts a rank from a process outside the job that writes the same file

**Symptom.** A rank and another process on its node appended to one file of a file server in turns. After a drain one overwrote the other's line, and the job exited 0.

**Cause.** The two relied on their node's cache for the file's size. ferry counted only ranks as writers of a file on a file server.

**Fix.** The move is refused with `nfs-writers` if another process on the node has the file open for writing. One that opens it only later [is a limit](../file-servers.md).

**Cost.** Two looks at the descriptors of the node's other processes, for a rank that has written a file there.

**Test.** `process/parted-from-outside-writer`, and `-k outside` in `tests/system/test_file_servers.py` and `tests/lab`.

**Found by.** A reader of the manual, which had named the gap.
