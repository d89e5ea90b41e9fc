# A home that was full for a moment kept a store off the record for good

**Symptom.** The job was killed much later. `ferry recover` exited 0, and the next job ran on outdated files.

**Cause.** A failed write of the log was repeated only when there was news.

**Fix.** The holder and the launcher repeat it at each of their periodic checks.

**Cost.** None.

**Test.** `returns/home-full-during-drain`.

**Found by.** An independent tester (a model).
