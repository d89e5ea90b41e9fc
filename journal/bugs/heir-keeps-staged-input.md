# The spare that takes a gone node's place keeps its own staged input

**Symptom.** A script stages input on all nodes, and runs a model several times. After a hand-back, a restart file of an earlier run loses its name to the spare's staged one, and ferry says that both are kept. A file that the ranks had removed is there again, with no word. The next run reads those, with status 0.

**Cause.** The merge on a node other than the first takes that node's files for its own. Only the output of this job displaces them, and removals are not applied. But later jobs now begin there in the gone node's place.

**Fix.** None yet, and none has been tried. The merge would have to know that the node is a spare that takes the place, and then set aside what it had before the job under each name that the group carries or has removed.

**Cost.** None.

**Test.** `sites/heir-keeps-staged-input`, an expected failure.

**Found by.** An independent tester (a model).
