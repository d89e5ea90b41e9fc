# MPI_Init undid setbuf(stdout, NULL)

**Symptom.** Under Open MPI a character came after a child's output, and the last one was lost.

**Cause.** ferry sets line buffering, in place of `mpirun`'s terminal, and did so whatever the program had chosen.

**Fix.** An unbuffered stream stays so.

**Cost.** None.

**Test.** `mpi/unbuffered-stdout-buffered`.

**Found by.** A tester of the MPI layer.
