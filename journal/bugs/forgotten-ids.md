# Staged files changed their inode numbers after a long listing, or under a long path

**Symptom.** The rank knew the numbers from a listing of over 512 entries or of over 64 directories, or the file's path had over 490 bytes. After a move they differed.

**Cause.** Those records left files out in silence. Only the [ring of seen files](cap-file-ids.md) fell back on the rank's directories.

**Fix.** In part: a long path falls back on them too. The same was tried for the listings, and undone. Every Python with an environment on the node's disk
then had that walked in the freeze, which took 40 MB at the source and got the job of `memory/spool-within-memory-limit` killed.

**Still open.** A raw system call, io_uring and a static program see the real numbers, and nothing revalidates a file server's cache for them or for the loader. No fix is possible without
stopping the rank at each such call: no call sets an inode's number, and nothing shows at the move that a process has asked. Files beyond the first 131,072 keep no numbers either,
since a refusal for the size of a tree would bar a Python environment on a node's disk.

**Cost.** The freeze of such a rank walks those directories once more.

**Test.** `limits/ids-of-long-path`. `limits/ids-of-long-listing`, `limits/ids-of-many-listings` and `limits/ids-by-raw-call` are expected to fail.
