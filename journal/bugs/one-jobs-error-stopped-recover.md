# One job's error kept `ferry recover` from the others

**Symptom.** A job whose key was missing ended the command, and later jobs' files stayed away.

**Cause.** The loop over the jobs returned the first error.

**Fix.** The error is printed, the other jobs are recovered, and the status is 1.

**Cost.** None.

**Test.** `returns/one-jobs-error-stops-recover`.

**Found by.** An independent tester (a model).
