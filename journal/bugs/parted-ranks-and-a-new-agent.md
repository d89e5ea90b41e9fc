# A parted rank's outdated duplicate is called the job's version

**Symptom.** With parted ranks and a new agent on the first node, a file that one copy has only carried meets its own rank's later version as a conflict. The status is 125, or 1 from `ferry recover`.

**Cause.** `is_superseded()` judges it before the later copy's ledger has come. For a rank that has stayed, none comes.

**Fix.** See below.

**Test.** `returns/staying-rank-meets-its-duplicate`, `returns/parted-ranks-and-a-reboot`.

**Found by.** An independent tester (a model).

**Since then.** Fixed by the [seal](../seals.md), which says until when the job had the node. `returns/staying-rank-meets-its-duplicate` now waits for a renewal before the kill, and `returns/staying-ranks-last-write` has the tie that is left.
