# Under Intel MPI, a job hung if a rank was sent 32 MiB before its `MPI_Init` had returned

**Symptom.** `test_a_rank_takes_in_what_it_must_pass_over[intel]` hung in one run of `make test`, and in one of about 600 runs of its program. No rank moved.

**Cause.** A crowded rank has long messages stay with their senders, except under Intel MPI, which buffers them. That exception was made only at the end of `MPI_Init`.
A rank that was crowded before then told its sender so, and the next `MPI_Send` waited for a receive that could not come.

**Fix.** The exception is made before the library starts.

**Cost.** None.

**Test.** `mpi/long-messages-during-init`.

**Found by.** A developer, in a run of `make test`.
