# A store that has come and gone makes an empty directory bar a drain

**Symptom.** Another rank had visited the node and left. A drain to a spare that lacked the user's empty scratch directory was then refused, for files that were not there.

**Cause.** [A name that has come or gone](empty-root-vanishes.md) counts as use. Only a store that is still there explains such a change.

**Fix.** None has been tried. The agent would have to remember the time that its own removal has given the directory.

**Cost.** None.

**Test.** `returns/round-trip-makes-root-used`, an expected failure.

**Found by.** An independent tester (a model).
