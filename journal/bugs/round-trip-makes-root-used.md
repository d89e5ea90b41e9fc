# A store that has come and gone makes an empty directory bar a drain

**Symptom.** Another rank had visited the node and left. A drain to a spare that lacked the user's empty scratch directory was then refused, for files that were not there.

**Cause.** [A name that has come or gone](empty-root-vanishes.md) counts as use. Only a store that is still there explains such a change.

**Fix.** The root still counts as used, but its store now lies [outside its root](../stores-outside-roots.md), so the spare need not make it. Where no cover is possible, the drain is still refused.

**Cost.** None.

**Test.** `returns/round-trip-makes-root-used`.

**Found by.** An independent tester (a model).
