# A moved rank misses input that is replaced on its present node

**Symptom.** Root renewed a file at the top of a shared root by a rename, on all nodes. The moved rank still read the old one.

**Cause.** Each of the destination's own entries is shown by a bind mount that is made at the arrival. It keeps the old file, and nothing follows later names.

**Fix.** The store's thread watches the directories of such files, and gives each rank a new mount when one is replaced. Three ways were tried on the kernel, with a reader in a loop and 1,000 replacements:

| Way | Result |
|---|---|
| Mount the new file on the old mount | `ENOENT`, since the old file has lost its name |
| Unmount, then mount | 31,703 of 42,323 reads got the empty placeholder |
| Mount beneath the old mount, then unmount that | All of 13,099 reads were right. It needs Linux 6.5 |

**Cost.** An inotify instance for each store that shows such a file, and a short child for each rank at each replacement. The thread looks once a second, so that a busy `/tmp` does not wake it for each new name.

**Test.** `returns/replaced-input-reaches-moved-rank`. `returns/staged-input-renewed-on-spare` is expected to fail.

**Still open.** A name that is added later stays unseen. It would need a placeholder in the copy, on the store's record before a departure or a loss of power could take it for the job's file, and a mount in each rank for each file that any user makes in `/tmp`.

**Found by.** An independent tester (a model).
