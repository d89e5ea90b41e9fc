# A step that waited for its turn kept files on a preempted node

**Symptom.** Nobody moved the files, and the job was cancelled.

**Cause.** A launch locked its roles when it was planned, and for its whole life.

**Fix.** It locks them after its turn has come, and only until its agents run.

**Cost.** A launch begins again if a node has changed hands meanwhile.

**Test.** `batch/waiting-step-keeps-files-on-preempted-node`.

**Found by.** An independent tester (a model).
