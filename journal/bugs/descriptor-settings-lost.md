# A move lost what `fcntl` had set

**Symptom.** No signal came for `F_SETOWN` or `F_NOTIFY`, and the size of the pipe of standard output was reset.

**Cause.** `/proc` shows none of these.

**Fix.** The rank reads owner, signal and size in the freeze, and sets them again. The kernel does not tell the events of `F_NOTIFY`, so a directory's descriptor with an owner refuses the move.

**Cost.** One more batch of calls for each process.

**Test.** `state/owner-of-descriptor-lost`, `state/directory-notice-lost` and `test_state_survives[unlisted_state]`.

**Found by.** An independent tester (a model).
