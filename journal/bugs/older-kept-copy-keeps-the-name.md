# An earlier job's kept copy kept the name on the holder

**Symptom.** Two jobs had left kept copies. If `ferry recover --gone` took the earlier first, its restart file kept the name, with status 0.

**Cause.** Giving a file its name sets its time of change, so it looked like output of the holder's own ranks.

**Fix.** The names that a store gets on a holder are noted for the other jobs that have stores there. Such a file gives way to a later version if it is older than the job.

**Cost.** One synced file for each of those jobs.

**Test.** `returns/older-kept-copy-keeps-the-name`.

**Found by.** An independent tester (a model).
