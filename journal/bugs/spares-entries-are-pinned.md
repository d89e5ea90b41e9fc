# A moved rank misses input that is replaced on its present node

**Symptom.** Root renewed a file at the top of a shared root by a rename, on all nodes. The moved rank still read the old one.

**Cause.** Each of the destination's own entries is shown by a bind mount that is made at the arrival. It keeps the old file, and nothing follows later names.

**Fix.** The store's thread watches the directories of such files, and gives each rank a new mount when one is replaced. Three ways were tried on the kernel, with a reader in a loop and 1,000 replacements:

| Way | Result |
|---|---|
| Mount the new file on the old mount | `ENOENT`, since the old file has lost its name |
| Unmount, then mount | 31,703 of 42,323 reads got the empty placeholder |
| Mount beneath the old mount, then unmount that | All of 13,099 reads were right. It needs Linux 6.5 |

A name that is added later gets a placeholder and a mount under a hidden name, and then its own by a rename, so no rank sees it empty. A fixed time of modification marks that placeholder, so the store's record need not change. The placeholder of a name that has gone is removed, which takes its mounts along.
The test also showed that a second move hid each name that the first spare lacked, since the copy of a sticky directory is the user's own. The real directory's owner now decides.

**Cost.** An inotify instance for each store that shows such a file, and a short child for each rank at each replacement. The thread rests for 250 ms after each look, so that a busy `/tmp` does not wake it for each new name.

**Test.** `returns/replaced-input-reaches-moved-rank`, `returns/staged-input-renewed-on-spare` and `returns/others-names-come-and-go`.

**Limit.** The kernel does not make a writer wait for a watcher, so the rank sees each change a moment late. A new name that an ordinary user may write is not shown: on a closed mount the job's own write under that name would fail, and on an open one it would stay behind.

**Found by.** An independent tester (a model).
