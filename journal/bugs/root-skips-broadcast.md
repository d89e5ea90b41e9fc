# Ranks in different collectives hung without a word

**Symptom.** A root wrongly skipped a broadcast, or a rank gave one [a count of 0](../final-audit.md#a-count-of-0). The next barrier never ended.

**Cause.** A mismatch showed only in a post or a message. Here every rank waited, and none had anything to read.

**Fix.** After 5 s in one call, a rank tells the next of its team, and a leader also the next leader, the call's number and stamp. A rank that has waited as long holds that against its last 64 calls.

The job stops with 125. Open MPI and Intel MPI finish the program with the count of 0, with another call's data.

**Cost.** Up to two empty messages for a rank in a call of over 5 s, and a reading of the clock in each vain poll.

**Test.** `mpi/root-skips-broadcast` and `test_a_barrier_after_a_wrong_count_of_0_stops_the_job`.

**Found by.** An independent tester (a model).
