# MPI_Waitany passed over a persistent buffered send in a session

**Symptom.** Under MPICH, in a program that never calls `MPI_Init`, `MPI_Waitany` on a started `MPI_Bsend_init` request gave the index `MPI_UNDEFINED`.

**Cause.** The program's request is that of an empty send on a communicator of one rank, made from `MPI_COMM_SELF`. Without that it was a send to
`MPI_PROC_NULL`, which MPICH takes for inactive.

**Fix.** There each such request gets a communicator of one rank, made from the group of the message's.

**Cost.** In such a program, one communicator for each persistent buffered send.

**Test.** `test_datatypes_and_buffered_sends_work_in_one_session_after_another[bsend]`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
