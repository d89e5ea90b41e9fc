# A drain moved one rank although another had just been refused

**Symptom.** `holds/passed-deadline-calls-off-moves` failed now and then in its set-up: a drain that could not empty its node had moved one of its two ranks. On four busy CPUs that happened in 3 of 16 runs. The job was stalled and the spare taken for nothing.

**Cause.** A refused rank holds the drain's freeze while it waits for its retry, and while that retry is prepared. The retry has a transfer of its own. Between that transfer's failure and its report to the drain, 4 ms in one log, nothing held the freeze. Only a rank that had dropped out of a transfer that went on was covered.

**Fix.** A drain also holds its freeze for a rank whose whole transfer is failing, until it has the report. None of 16 runs then moved a rank.

**Cost.** The other ranks freeze later by the time that the failed move takes to clean up.

**Test.** `Drain.FreezesNoRankBetweenTheFailureOfAnotherTransferAndItsReport`.

**Found by.** A run of all the tests under load.
