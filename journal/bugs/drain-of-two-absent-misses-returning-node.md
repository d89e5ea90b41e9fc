# A drain of two absent nodes missed one that returned

**Symptom.** One command drained two drained nodes that were rebooting. One came back while the command waited for the other. It stayed open, and the command exited 1.

**Cause.** The command [orders such a node again](drain-of-two-misses-returning-node.md), but skipped that if no node had answered. It assumed that it had then waited for none.

**Fix.** It skips that only if it has named a single node.

**Cost.** One more question to the job if none of several nodes answers. A node that returns only after that question still makes the command exit 1, with the advice to repeat it.

**Test.** `holds/drain-of-two-absent-misses-returning-node`.

**Found by.** An independent tester (a model).
