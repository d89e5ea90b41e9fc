# A Python helper that was blocked in a print ran no signal handler

**Symptom.** With no move, a rank interrupted such a helper and waited for it, for ever.

**Cause.** ferry [finished the short write](python-short-write.md), and Python runs its handlers only when that has returned.

**Fix.** At first, only the rank's own command got whole writes. Now [no process needs them](python-short-write.md).

**Cost.** None.

**Test.** `process/python-write-ignores-signal`, `process/forked-python-ignores-signal`.

**Found by.** A tester of recent fixes.
