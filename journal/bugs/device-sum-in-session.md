# A reduction of device memory stopped the job on some communicators

**Symptom.** `MPI_Allreduce` of device memory ended the job with 125 on an intercommunicator and on a session's communicator.

**Cause.** The copies in the host's memory were made only for communicators whose collectives ferry may carry out.

**Fix.** The copies come first, for every communicator, with the counts that MPI gives each rank there.

**Cost.** None.

**Test.** `messages/device-sum-in-session` and `gpu/reduction-between-groups`.

**Found by.** An independent tester (a model).
