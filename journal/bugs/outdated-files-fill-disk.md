# After a roll, a rank ran out of disk beside another group's outdated files

**Symptom.** Each rank replaced a restart file of 40% of its disk by a draft and a rename. A roll moved one to another's first node, and its next draft failed with `ENOSPC`.

**Cause.** A first node keeps its files until the return. The destination checked only that the copy fits.

**Fix.** A destination whose root has a seal or a store already refuses the move by the name `mounts`, if the largest file that was written and closed during the job would not fit there once more.
A first attempt looked only for a seal. The roll then sent both ranks to the spare, whose disk they filled.
Input does not count, and neither does a file that the source has no room to replace. To remove the outdated files would free the room, but they are the only version left if the group's store is lost. That was only reasoned about.

**Cost.** The roll stops if no other node has the room. A large output that is rewritten in place, or never again, is refused too, [unless a deadline is near](deadline-waits-for-room-for-draft.md).

**Test.** `sites/roll-fills-the-disk`.

**Found by.** An independent tester (a model).

**Limit,** after [an attempt](../remedies-for-file-limits.md#removed). A file that is first written after the move is not foreseen. A move back to the group's own first node is not checked.
