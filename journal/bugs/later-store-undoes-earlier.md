# The end of one step undid another's work

**Symptom.** Two steps under `ferry sbatch` had left one node. A file that the first had removed was back after the second, with status 0. A file that the first had written ended the second with 125.

**Cause.** Each store carries all the node's files, and each delivered all of them to the successor.

**Fix.** The first delivery leaves the other jobs a note of what the node had when it left. A later store delivers only its group's changes, and the differences between the two departures if its own was the later one. The node's times of change decide that for each name, since two departures may overlap. To tell the neighbours' ledgers would have covered removals only, and only on one holder.

**Cost.** A run that leaves the node after the first delivery has no note, and delivers everything.

**Tests.** `user/model-undoes-side-steps-work`, `batch/two-scripts-spoil-each-other`, and the unit tests `LaterStore`.

**Found by.** An independent tester (a model).
