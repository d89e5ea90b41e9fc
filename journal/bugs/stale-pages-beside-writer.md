# A moved rank read old pages of its own record, and wrote them back

**Symptom.** Two ranks each used their own part of one NFS file. One moved to the other's node, read its old bytes there, and
destroyed synced data on the server with a write of one byte.

**Cause.** ferry refreshed the file's attributes and relied on that to drop old pages. Linux's NFS client keeps them while any
process on its host has the file open for writing.

**Fix.** The destination drops the cached pages of each file on a file server that the rank has open or mapped. The preloaded
library does the same at each process's first open of an NFS file after a move. The kernel does not drop a page that another
process there has mapped, so the destination [compares those with the server's](../file-servers.md), and refuses the move if one differs.
Nothing reaches a cache within a FUSE program, so that needs `--accept fuse`.

**Cost.** Those files are read from the server once more, also by each program that the rank starts after a move. Each open after
a move costs one more `statx`.

**Test.** `tests/lab/test_nfs_data_safety.py -k record`.
`process/stale-page-mapped-by-outsider` and `process/cache-within-fuse-program`.

**Found by.** The reviews of 0432b01.
