# Under Intel MPI, `MPI_Allgather` of records gave wrong data

**Symptom.** Each rank sent one record and received its integers. The first 127 calls were wrong, with status 0.

**Cause.** Some of Intel MPI 2021.18's algorithms mistake one count for the other. ferry makes it choose as if each rank had a node of its own, and so it chose those where `mpiexec` does not.

**Fix.** Where that library gets the call, it gets equal counts: the rank's own block packed, as bytes in units of the receive type. `MPI_IN_PLACE` would need no datatype, but all ranks must then pass it, and a rank knows only its own counts.

**Cost.** A packed copy of the rank's own block, if the counts differ and its type has gaps. A block of over 2 GiB is passed as it is.

**Test.** `mpi/intel-allgather-of-records`, `test_a_collective_may_send_records_and_receive_their_parts`.

**Found by.** An independent tester (a model).
