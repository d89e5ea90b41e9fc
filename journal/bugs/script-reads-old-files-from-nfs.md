# After a move, the script read an old restart file from NFS

**Symptom.** Rank 0 left the script's node, replaced `restart` on NFS, and ended. The script then read day 100 where the server had day 200, and so did the next `ferry run`. Every status was 0.

**Cause.** Without a move, the script and that rank share one client's cache. After it they do not, and a client trusts a name for up to a minute. Only the moved rank asked the server again.

**Fix.** If a rank has left its host, the launcher revalidates the tree of each working directory and drops its pages before it exits. It stops when the cache has expired by itself.

| Option | Verdict |
|---|---|
| Always wait until the cache has expired | It covers every directory, but holds a whole allocation for a minute |
| Refresh the paths that the moved ranks have noted | They are on other nodes, in a bounded table, and lack removals and renames |
| **Walk the working directories** | Chosen. It needs no message, and a large tree costs no more than the wait |

The first form only revalidated names and attributes. The case on FUSE still failed, since a file of the same size kept its cached pages there.

**Cost.** A few requests for each file of those trees, once. The next run on that host reads its input from the server again.

**Tests.** `core/script-reads-old-restart-from-nfs`, and `core/script-reads-old-restart-from-cache` on FUSE.

**Found by.** An independent tester (a model).

## What is left

Directories outside the working directories are not refreshed, nor are other first nodes, nor is anything while the job runs.
