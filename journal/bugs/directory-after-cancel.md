# A group's aborted move left its new directories, and the next move kept their mode of 700

**Symptom.** Two ranks had made a directory with mode 2775. A drain was cancelled and repeated. The directory then had mode 700, with no warning.

**Cause.** An abort keeps a new directory that another process has begun to use. Each arrival took the other for such a process. The next move found a directory that belonged to the node.

**Fix.** Arrivals from the same node do not count as users. Each keeps its own directories if it commits.

**Cost.** None.

**Test.** `process/directory-after-cancel`.

**Found by.** A tester of the core promises.
