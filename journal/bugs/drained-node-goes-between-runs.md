# A node that went between two runs shifted all later ranks

**Symptom.** A drained node got its files back and was switched off. Then "rank 1 reads part 2", with status 0.

**Cause.** Places were noted only at the end of a job that had lost a node. Nothing was said of a place without an heir.

**Fix.** [The allocation's record](../places.md) is written at each launch. A spare takes the place, and ferry says so. If the job's own directory had gone home to the node, the launch is refused until `ferry recover --gone`.

**Cost.** Such a script stops with status 125.

**Test.** `sites/drained-node-goes-between-runs`, `sites/files-of-gone-node-given-up`.

**Found by.** An independent tester (a model).

**Still open.** The files are on the disk of the node that is off, unless the spare has kept its copy.
