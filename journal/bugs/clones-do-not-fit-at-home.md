# Files that fitted only as clones did not come home

**Symptom.** On XFS a moved rank copied 40 MB of input into eight directories, on a disk of 250 MB. The job ended with 125, and its files stayed in their store.

**Cause.** `cp` had shared the blocks. The return sent each file by itself.

**Fix.** If a plan's files do not fit and the disk can clone, the first node fetches one file of each size and digest, and clones the others from it. A return that fits is as it was.

**Cost.** None.

**Test.** `sites/clones-do-not-fit-at-home`.

**Found by.** An independent tester (a model).

**Still open.** A clone that the rank has changed counts whole, and so does the first of each kind, even if the first node has its contents. A fix would compare blocks, as `FIDEDUPERANGE` does, while each file arrives.
