# A drain ended the job of a rank that had closed its standard output

**Symptom.** The rank had silenced itself by `close(1)`, and went on printing. After a drain: "rank 1 sent a malformed frame", and 125.

**Cause.** A new link's socket got the lowest free number, so the text went into the stream of messages. The memory of windows could get that number too.

**Fix.** Both are moved above descriptor 2 at once. The kernel lets no caller choose the number of a descriptor that arrives, so it is theirs for some microseconds. The descriptors of an RDMA device belong to its library and cannot be moved, so the closed numbers are held while it opens.

**Cost.** None.

**Test.** `mpi/closed-stdout-becomes-link` and `RdmaLink.ADeviceLeavesAClosedStandardDescriptorClosed`.

**Found by.** A tester of the MPI layer.
