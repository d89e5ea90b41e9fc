# A first node kept another node's output under its own names

**Symptom.** Rank 1 had been drained onto rank 0's node, and its own was off at the end. After `ferry recover` had mended that node, rank 0 of the next job read rank 1's restart file.

**Cause.** There were two. The agent of a recovery did not know that ranks had begun on its node, so [the earlier fix](recover-leaves-other-ranks-restart.md) did not hold after a kill. And the names that a silent node's files rightly get on their holder were never taken back.

**Fix.** The job's record lists its first nodes, and `ferry recover` passes them on. It now also knows the heirs of a job outside Slurm.
The store lists the names that its output has got on a holder with ranks of its own. When the first node has the files, each becomes `NAME.ferry-ID`, and the file that it had displaced gets its name again.
To remove those duplicates was rejected. Another silent node may have had an equal file, which then got no name of its own, and `--gone` drops that node's store.

**Cost.** The duplicates keep their room until the user removes them. If one has been changed or is open, or another job runs there, somebody has gone on with those files, and all names stay. A record of 0.4.0 lists no first nodes.

**Test.** `tools/recover-gives-away-first-nodes-restart`, `tools/first-node-keeps-silent-nodes-output`.

**Found by.** An independent tester (a model).
