# A long split after a drain stops a healthy job

**Symptom.** A network split of 80 s ends the job with 125, if a drained node has lost its agent meanwhile.

**Cause.** By the code, a node that once had a copy of the root's table keeps it. As a root it takes the drained node for a rank's host.

**Fix.** None yet; none has been tried.

**Cost.** None.

**Test.** `control/former-replica-stops-job`, an expected failure.

**Found by.** An independent tester (a model).
