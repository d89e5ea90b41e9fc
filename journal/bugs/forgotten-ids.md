# Staged files changed their inode numbers after a long listing, or under a long path

**Symptom.** The rank knew the numbers from a listing of over 512 entries or of over 64 directories, from `ftw` or from a child that had ended, or the file's path had over 490 bytes.
After a move they differed.

**Cause.** Those records left files out in silence. Only the [ring of seen files](cap-file-ids.md) fell back on the rank's directories, and only on their first 131,072 files.

**Fix.** All fall back on those directories, in any process of the rank. A first attempt was undone for [the memory that it took](ids-exceed-memory-limit.md); the files are now sent in parts.
More than 250,000 are refused by name.

**Still open.** A raw system call, io_uring and a static program see the real numbers, and nothing revalidates a file server's cache for them or for the loader. No fix is possible without
stopping the rank at each such call: no call sets an inode's number, and nothing shows at the move that a process has asked. Files outside the rank's directories, such as installed software, keep their numbers only
while the records have them.

**Cost.** The freeze of such a rank walks those directories once more, unless the destination sees them. Each file then takes 56 bytes in each of its processes. That holds for any
rank that has started a child, and such a rank is refused if its local directories have over 250,000 files.

**Test.** `limits/ids-of-long-path`, `ids-of-long-listing`, `ids-of-many-listings`, `ids-of-tree-walk`, `ids-of-ended-helper` and `ids-of-huge-listing`.

**Ended.** The walk gives all ranks one table for every local file. A move waits while a process without ferry's library has one open. A raw `stat` in a dynamic program remains a limit, since no call sets an inode number: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.

**Raw calls.** `syscall()` now translates the numbers, and a running static program refuses the move (`limits/ids-by-raw-call`, `limits/ids-of-running-static-program`). The rest is [a limit](../call-filter.md#what-is-left-and-why).
