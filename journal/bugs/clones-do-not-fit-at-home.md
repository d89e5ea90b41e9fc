# Files that fitted only as clones did not come home

**Symptom.** On XFS a moved rank copied 40 MB of input into eight directories, on a disk of 250 MB. The job ended with 125, and its files stayed in their store.

**Cause.** `cp` had shared the blocks. The return sent each file by itself.

**Fix.** If a plan's files do not fit and the disk can clone, the first node fetches one file of each size and digest, and clones the others from it. A return that fits is as it was.

**Cost.** None.

**Test.** `sites/clones-do-not-fit-at-home`.

**Found by.** An independent tester (a model).

**Changed clones.** The other large files come in batches that fill half of the free room. Each then shares, by `FIDEDUPERANGE`, every block of 256 KiB that an earlier file or one that had left has at the same offset (`sites/changed-clones-come-home`). The kernel compares the bytes, so a wrong digest costs only room. That ran on XFS only.

**Large and linked clones.** Each block is also shared as soon as it has been written, so a file need not fit whole (`sites/large-clone-comes-home`: 130 MiB beside its original on 250 MB). The names of one file come in one batch (`sites/linked-clones-come-home`). Both cases ended with 125 before.
