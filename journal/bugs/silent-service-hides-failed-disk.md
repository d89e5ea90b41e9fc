# A silent metadata service hid a failed disk

**Symptom.** With the manual's `ferry-health-reclaim ... && ferry-health-disk ...`, a node whose disk had failed stayed open.

**Cause.** The first command's 126 kept the shell from running the second.

**Fix.** Under an agent both commands print a marked line in place of that status. The agent treats the line as 126, unless a later check fails.

**Cost.** A health script that tests for their 126 must look for the line.

**Test.** `operator/silent-service-hides-failed-disk`.

**Found by.** An independent tester (a model).
