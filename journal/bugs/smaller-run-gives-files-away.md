# A smaller step handed back a node with the model's restart files

**Symptom.** The model's next run began on an empty spare, with status 0.

**Cause.** A node without ranks has no store, and the hand-back knew nothing of earlier jobs.

**Fix.** [The allocation's record](../places.md) says where earlier jobs began. Such a node stays, and ferry says why.

**Cost.** Slurm gets the node only in the next job that begins there, or at the allocation's end, even if it has no local files.

**Test.** `sites/smaller-run-gives-files-away`.

**Found by.** An independent tester (a model).

**Still open.** A node that the smaller step has among its `--spares` is handed back, since it looks like a spare on which a step has staged input. The next job names it.
