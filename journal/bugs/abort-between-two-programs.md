# After an aborted move between two MPI programs, the rank could never leave

**Symptom.** Each later drain said that the rank did not answer. If the second program began during that move, its relayed sends waited for ever.

**Cause.** No Flush or Resume is sent between two programs, but the agent counted them as if they were. It then ignored every later Flushed, and dropped the new program's question for its relay.

**Fix.** The rank's host counts only what it sends, and forgets both when an MPI program ends.

**Cost.** None.

**Test.** `control/abort-between-two-programs`, `control/second-program-lacks-relay`.

**Found by.** An independent tester (a model).
