# A change in the second of a move did not come home

**Symptom.** On a spare whose disk has only whole seconds, what a rank appended just after its move was missing at home, with status 0. `merge/link-without-birth-times` showed it in 3 of 16 runs on idle cores, and in none of 20 on busy ones.

**Cause.** A copy counted as unchanged if its time of change was that of its arrival, and earlier than the rank's release. Cut to a whole second, a later change passes both tests.

**Fix.** The comparison allows for whole seconds, as the sender of files already did. The first guess, the new handling of hard links, was wrong: an earlier commit fails too.

On such a disk, a file from the job's first second still counts as input and not as output. That matters only if the first node also loses it.

**Cost.** On such a disk the return reads the files that arrived in the move's last seconds.

**Test.** `merge/change-in-the-second-of-arrival`.

**Found by.** The test suite.
