# A silent metadata service hid a failed disk

**Symptom.** With the manual's `ferry-health-reclaim ... && ferry-health-disk ...`, a node whose disk had failed stayed open.

**Cause.** The first command's 126 kept the shell from running the second.

**Fix.** After 126 or 127 the agent runs the command again at once, and tells both checks to exit 0 if they cannot be made. Only a failure of that run counts.

**Failed attempt.** In 31171d29 the checks always exited 0 under an agent, and printed a marked line. That [broke `||`](health-fallback-never-runs.md) and [redirected output](quiet-health-check-opens-doomed-node.md).

**Cost.** While a check cannot be made, the command runs twice in each period. What follows `&&` then runs although the check before it has not passed.

**Test.** `operator/silent-service-hides-failed-disk`.

**Found by.** An independent tester (a model).
