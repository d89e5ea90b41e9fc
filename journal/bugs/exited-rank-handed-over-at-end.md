# A drain at the job's end lost the kept output of a rank

**Symptom.** None of an exited rank's 200,000 lines were printed, with status 0.

**Cause.** The drain handed the rank to a node that had already reported that it was finished. The sender forgot the output, and
the root did not wait for the receiver.

**Fix.** A node declines exited ranks once the job has ended. The output stays with the sender, for which the root waits.

**Cost.** None.

**Test.** `control/exited-rank-handed-over-at-end`.

**Found by.** The reviews of 0432b01.
