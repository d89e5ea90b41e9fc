# A gone spare reordered a host file that was written anew

**Symptom.** With a host file in reverse order, "rank 0 reads part 2" after the idle spare was handed back, with status 0.

**Cause.** The gone node was put back by Slurm's order, so another node counted as the spare.

**Fix.** [The allocation's record](../places.md) has the list of each line with spares, in its order. A list that is what is left of one, with as many spares, stands for it.

**Cost.** One more line in the record for each such list.

**Test.** `sites/gone-spare-reorders-new-host-file`.

**Found by.** An independent tester (a model).

**Later.** A list in an order of its own that matches no earlier line is now refused (`sites/new-list-in-own-order`).
