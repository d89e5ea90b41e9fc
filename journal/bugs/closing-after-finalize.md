# Closing all descriptors after MPI_Finalize ended the job

**Symptom.** The job stopped with 125: "this rank has lost its agent". Under Open MPI and Intel MPI such a program succeeds. MPICH's
launcher ends it too.

**Cause.** ferry's thread serves the agent and the links until the process ends, and the program closed their descriptors.

**Fix.** After `MPI_Finalize`, `close`, `close_range` and `closefrom` leave that thread's descriptors open. Links and the RDMA device are known by
the mark that they already have, and the others by their numbers. A child still closes them all. To ignore the error would be unsafe, since
the thread would go on using numbers that the program may have opened again.

**Cost.** Two more system calls in each `close` after `MPI_Finalize`. A raw system call, or `dup2` onto such a number, still takes it from ferry, as it does before `MPI_Finalize`.

**Test.** `mpi/closes-after-finalize` and `test_a_rank_may_close_all_descriptors_after_mpi_finalize`.

**Found by.** A tester of the MPI layer.
