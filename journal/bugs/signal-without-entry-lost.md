# A pending signal with no entry in the queue was lost

**Symptom.** A signal that had come while `RLIMIT_SIGPENDING` was used up never arrived after a move.

**Cause.** Only the queue was read.

**Fix.** The set of pending signals is read too.

**Cost.** More reads of `/proc` for each thread in the freeze.

**Test.** `test_state_survives[unlisted_state]`.

**Found by.** An independent tester (a model).
