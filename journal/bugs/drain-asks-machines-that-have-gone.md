# A drain that borrows named, or waited for, machines that had gone

**Symptom.** It named the wrong destination, or waited a minute for each node that was given back and then exited 1. The borrow command got an old `$FERRY_NODE`.

**Cause.** The command kept the machines that it knew at its start, and a role's wish kept its first node.

**Fix.** The command reads the job's machines again, and asks no node that has left. A wish follows its need.

**Cost.** None.

**Test.** `audit/drain-names-returned-machine`, `audit/drain-fails-after-turnover` and `scale/drain-waits-for-given-back-node`.

**Found by.** An independent tester (a model).
