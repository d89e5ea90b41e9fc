# A parted rank's `chmod` of a directory, or its copy in place of a link, was lost

**Symptom.** The sibling's duplicate came home first and stayed, with status 0.

**Cause.** The ledger has one version for a directory, and none for an inode.

**Fix.** A copy says which entries have been replaced or given new rights since its last move, and those go before a duplicate. Such a change before a further move is still not seen.

That missed the copy that had made the name itself, so the case failed whenever that copy came home last. Its file now goes first if it is younger than the duplicate and has fewer links. This needs times of birth, and compares two nodes' clocks: a link that is broken within their difference after the parting may still survive.

**Cost.** One more flag for each file in a parcel.

**Test.** `merge/mode-after-parting` and `link-broken-after-parting`.

**Found by.** An independent tester (a model).
