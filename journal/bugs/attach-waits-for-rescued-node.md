# The launcher waited for a node that had copied its output away

**Symptom.** After a node had got SIGTERM and lost power, `ferry attach` printed every line and then waited for the node timeout, in silence.

**Cause.** The wait looked at the node's last report, which still owed output. The verdict on lost output looked at who has the ranks now.

**Fix.** Both use [one predicate](failure-beside-paused-agent.md), by rank.

**Cost.** None.

**Test.** `control/attach-waits-for-rescued-node`.

**Found by.** An independent tester (a model).
