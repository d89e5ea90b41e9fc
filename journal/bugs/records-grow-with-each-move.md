# The logs of stores grew with each move

**Symptom.** After 3,500 moves between own disks, `$FERRY_HOME/returns` had 24 MB, and a move took 1.1 s where it had taken 0.4. The launcher and the agents grew too.

**Cause.** Logs and tables kept every store for good, and both agents parsed a whole log in each move.

**Fix.** Each writer [forgets its spent copies](../forgetting-stores.md), in its log and in its table.

**Cost.** About once in 20 moves, a writer reads the job's other logs and replaces its own. The format is unchanged.

**Tests.** `scale/records-grow-with-each-move`, `StoreTable.ForgetsOnlyCopiesThatAreRemovedAndSuperseded` and `simulate stores`.

**Found by.** An independent tester (a model).
