# The spare that takes a gone node's place keeps its own staged input

**Symptom.** A script stages input on all nodes. After a hand-back, its next run reads the spare's old restart file, and a file that the group had removed, with status 0.

**Cause.** Files that get their names on another node never replace that node's own. But the next run now starts the rank there.

**Fix.** None yet; none has been tried.

**Cost.** None.

**Test.** `sites/heir-keeps-staged-input`, an expected failure.

**Found by.** An independent tester (a model).
