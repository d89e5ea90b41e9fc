# What a static helper had written was not synced

**Symptom.** A rank's static helper wrote and closed a file on a file system whose `close` does not flush, such as Lustre, or on the node's disk. The rank had no
other file there. A drain succeeded without a `syncfs`, so a loss of power could cost that file. So it was with a raw system call.

**Cause.** The source synced only [the file systems that the preloaded library has noted](closed-files-not-flushed.md).

**Fix.** When its ranks have left, a drained node syncs every file server that it has mounted for writing, all at once. That needs no note. One whose top directory does not open
within 2 s is passed over with a warning in the log. The library also notes the start of a static program. Then every mount must answer, the node's own disks too, or the drain exits 1
and names `--accept unsynced-mounts`. The ranks have moved by then, so a mount that hangs holds none of them back.

**Still open.** A file server that does not answer, and a node's own disk, if nothing shows that the job may have written there: after raw system calls.
Every way to ask a mount for its dirty pages needs an open file there, or root's debugfs, and `sync` waits for all mounts. To fail for every silent mount would break the rule that a drain needs no
file server that the job does not use (`test_a_drain_goes_on_while_the_file_system_of_the_logs_hangs`).
To open every mount when the job starts would keep it from being unmounted. A wrapper of `syscall` would miss the instruction itself, and io_uring.

**Cost.** The end of a drain waits for all that any program has left dirty on those mounts, and 2 s if one is silent. Each start of a program reads its ELF header, and lists the
process's descriptors, since a second one would end its locks on that file. Neither is measured.

**Test.** `process/static-helper-not-synced`, `process/static-helper-on-own-disk`, `process/static-helper-on-silent-server` and `process/raw-write-not-synced`.
`process/raw-write-to-silent-server`. The note of a static program has since [given way to `sync`](../file-servers.md), which `tests/lab/test_nfs_outsiders.py` tests.

**Found by.** The fixer of an earlier bug, by reading.
