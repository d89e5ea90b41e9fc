# What a static helper has written to another file server is not synced

**Symptom.** A rank's static helper writes and closes a file on a file system whose `close` does not flush, such as Lustre. The rank has no
other file there, and does not work there. A drain succeeds without a `syncfs`, so a loss of power can cost that file.

**Cause.** The source syncs [the file systems that the preloaded library has noted](closed-files-not-flushed.md), and a static program does not load it.

**Fix.** None has been tried yet. The library could note that the rank has started a static program, and the source would then sync every file server
that is mounted for writing. One that hangs would then hold up the drain, although the rank has never used it.

**Cost.** None yet.

**Test.** `process/static-helper-not-synced`, which is expected to fail.
