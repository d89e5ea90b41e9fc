# A parted rank's `chmod` of a directory, or its copy in place of a link, was lost

**Symptom.** The sibling's duplicate came home first and stayed, with status 0.

**Cause.** The ledger has one version for a directory, and none for an inode.

**Fix.** A copy says which entries have been replaced or given new rights since its last move, and those go before a duplicate. Such a change before a further move is still not seen.

**Cost.** None.

**Test.** `merge/mode-after-parting` and `link-broken-after-parting`.

**Found by.** An independent tester (a model).
