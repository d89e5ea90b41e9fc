# A drain of two nodes misses one that returns meanwhile

**Symptom.** `ferry drain A B` exited 1 with "cannot reach B" if B was rebooting and returned while A drained. B was then open.

**Cause.** B's first error was judged only after A's drain, against a view in which B was no longer drained.

**Fix.** After the other drains, the command orders each node again that it could not reach and that is back and not drained. Writing B's hold first was rejected: that takes roll calls, which would delay A's drain under a deadline.

**Cost.** B is open until A is empty. A rank that goes there meanwhile moves twice.

**Test.** `holds/drain-of-two-misses-returning-node`.

**Found by.** An independent tester (a model).
