# A healthy job logged that it had ended with 125

**Symptom.** A node without ranks was cut off for three node timeouts. Its log had an error that the job ends with status 125. The job ran on.

**Cause.** Such a node gives the job up only for itself, but logged that like any other end.

**Fix.** It logs a warning that it has lost touch.

**Cost.** None.

**Test.** `control/cut-off-spare-logs-error`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
