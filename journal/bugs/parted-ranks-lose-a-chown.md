# A parted rank's `chown` did not come home

**Symptom.** Root's ranks wrote a file on a spare and were parted. One gave it away, and at home it was still root's, with status 0. A `chgrp`, an ACL or an attribute was lost in the same way, and an empty file came home twice.

**Cause.** A version in [the ledger](../parted-copies.md) has no owner, group or attributes, since a copy may not get its original's. So the two copies had the same version, and the first to come home set the rights. Release 0.2.0 has it too.

**Fix.** A store's ledger has a second line for a file whose rights are not those of a new file. Rights that a copy has given up are not applied, and give way if they have come first.
A first attempt compared each file with its state at the last arrival. That forgets a change at the next move, and the copy that has made the file has no such state. To put the rights into the version itself would have made the ledgers of release 0.2.0 useless.

**Cost.** A line of the ledger for each such file, from the second move on. If two ranks change the rights of one file, only one's count.

**Test.** `returns/parted-ranks-lose-a-chown`, `returns/parted-ranks-change-rights`.

**Found by.** An independent tester (a model).
