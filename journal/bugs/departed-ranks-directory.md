# A drained node could take no other ranks

**Symptom.** Ranks made output directories on their node's own disk. After a drain and `ferry undrain`, the empty node refused every other
rank, because only it had those directories. A return was refused too, if one rank's store of stale copies lay in a directory
that its neighbour had made.

**Cause.** The files got stale names, and their directories stayed. The store was put just above the rank's own trees.

**Fix.** When the last rank has left, the agent removes the directories that the ranks have made, if the destination had its own and
they are empty and unused. The store goes above all directories that are younger than the rank's stay.
If the user can write to none, the copies wait at the top of the tree. They are no difference there, since the preloaded
library leaves them out of listings.

**Cost.** One walk of the node's processes after its last rank has left, if there are such directories.

**Test.** `limits/departed-ranks-directory`, and `tests/system/test_local_directories.py -k 'have_left or ranks_return'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
