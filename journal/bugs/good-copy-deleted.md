# The drain of a failing disk ended with the only good copy deleted

**Symptom.** A disk took an error, lost power, lost a block or came back from an old image after its node was drained. The job ended with 0. Its synced output was short, old or on no node.

**Cause.** A file that the group had not changed since it left counted as safe at home. An empty plan touched no disk, the page cache answered whether a name existed, and any other contents in the same inode counted as a later stage.

**Fix.** A return writes and syncs in every root that the job has written. It reads all output back from the disk, past the page cache. A file whose time of change has gone back, or is equal while the file is shorter, is set aside. Other bytes under equal times keep both versions, with 125. [The design](../merge-by-identity.md) has the options.

**Cost.** A return reads the output from before the move once. While that disk fails, the copy stays.

**Test.** `returns/failed-disk-at-the-end`, `drain-of-failed-disk`, `power-loss-after-move`, `first-disk-restored-from-image` and `block-lost-on-drained-disk`.

**Found by.** An independent tester (a model).
