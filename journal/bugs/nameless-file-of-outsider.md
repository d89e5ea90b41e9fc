# A moved rank is parted from a nameless file that a process outside the job still writes

**Symptom.** The rank had a deleted file of a file server open, or a read-only mapping of a file that had got another name. After the move it no longer saw an outsider's writes.

**Cause.** Such a file travels as the rank's own. The [checks](nameless-files.md) ask only the job's nodes, and cover only mappings that can be written.

**Fix.** None is possible for the open file: no call shows who has it open on another machine, and a refusal would bar every Fortran scratch file on a file server.
A shared mapping that is only read is now refused like one that is written, if somebody else has removed its name. Files of the system and caches, which are replaced and never
written, do not count.
On FUSE the kernel itself forgets that a file was replaced once another program has looked at the name.

**Still open.** A rank that has itself removed a file in the same directory is taken to have removed this one, unless [another name shows](mapping-relinked-beside-removal.md).

**Cost.** Only root can count the links of a file that is only mapped. So another user's rank needs `--accept nameless-files` even if the file has no name left.

**Test.** `limits/read-mapping-relinked`. On NFS the destination now [opens the same file](../file-servers.md) (`tests/lab/test_nfs_outsiders.py`). `limits/nameless-file-of-outsider` shows the limit that is left, on a server that hides no name.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
