# A return of over two minutes aborted its command

**Symptom.** `ferry run` and `ferry recover` died with 134 after 120 s, if they had started an agent for the return.

**Cause.** The deadline of that start was never cancelled, and called a callback that had been used up. A launch destroys the object in time, and a return keeps it.

**Fix.** Success cancels the deadline, and the deadline ends the reading.

**Cost.** None.

**Test.** `returns/long-return-aborts-launcher`.

**Found by.** An independent tester (a model).
