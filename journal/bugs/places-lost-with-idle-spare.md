# The loss of an idle spare put ranks on each other's files

**Symptom.** After a hand-back an unused spare failed. In the next run two ranks read each other's restart files, with status 0.

**Cause.** The noted order of nodes was used only if it had exactly the nodes that were left.

**Fix.** Nodes that have gone since are dropped from it first.

**Cost.** None.

**Test.** `sites/places-lost-with-idle-spare`.

**Found by.** An independent tester (a model).
