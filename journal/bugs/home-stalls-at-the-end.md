# A stall of the home fails a good job

**Symptom.** A drained node is off, and `$FERRY_HOME` stalls at the end. The job exits 125, though that node has been on record since the drain.

**Cause.** Since e7accb5c, a timeout in reading the record back counted as a missing record.

**Fix.** The launcher remembers what it has written, and judges by that if the check fails.

**Cost.** None.

**Test.** `returns/home-stalls-at-the-end`.

**Found by.** An independent tester (a model).
