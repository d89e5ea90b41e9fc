# I_MPI_THREAD_SPLIT ended the job in MPI_Init

**Symptom.** Intel MPI failed to open an endpoint, and did not name the variable.

**Cause.** The provider has one endpoint.

**Fix.** ferry sets the variable to 0, like the other settings of the transport.

**Cost.** Threads share one endpoint.

**Test.** `limits/threads-split-under-intel`.

**Found by.** An independent tester (a model).
