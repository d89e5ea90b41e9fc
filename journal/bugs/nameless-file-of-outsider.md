# A moved rank is parted from a nameless file that a process outside the job still writes

**Symptom.** The rank had a deleted file of a file server open, or a read-only mapping of a file that had got another name. After the move it no longer saw an outsider's writes.

**Cause.** Such a file travels as the rank's own. The [checks](nameless-files.md) ask only the job's nodes, and cover only mappings that can be written.

**Fix.** None is possible for the open file: no call shows who has it open on another machine, and a refusal would bar every Fortran scratch file on a file server.
An ordinary user cannot count the links of a file that is only mapped, and a refusal would bar every rank whose locale cache has been upgraded under it.
On FUSE the kernel itself forgets that a file was replaced once another program has looked at the name.

**Test.** `limits/nameless-file-of-outsider` and `limits/read-mapping-relinked`, which are expected to fail.
