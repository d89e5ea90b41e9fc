# A shared window under Intel MPI had wrong sizes

**Symptom.** `MPI_Win_allocate_shared` for several ranks succeeded, and `MPI_Win_shared_query` gave size 0 for every other rank. A
sum was 100 for 201.

**Cause.** Only ferry's component for Open MPI 4 refused such a window.

**Fix.** The wrapper of the call stops the job under every MPI, unless the library has returned an error of its own.

**Cost.** None.

**Test.** `mpi/intel-shared-window`.

**Found by.** The reviews of 0432b01.
