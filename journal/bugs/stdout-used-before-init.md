# A program that had printed before MPI_Init lost its last lines

**Symptom.** Under Open MPI, with no move, a C program printed a banner, started MPI, printed an error and called `MPI_Abort`. Neither line came out.

**Cause.** ferry sets line buffering in `MPI_Init`, in place of `mpirun`'s terminal. Without a new buffer glibc only sets a flag. A stream that has been used keeps what it holds, and `puts` goes on filling it.

**Fix.** Such a stream gets another buffer, which flushes it and starts it afresh. Output before `MPI_Init` is still buffered as for any pipe, until then.

**Cost.** 4 KiB in each rank.

**Test.** `mpi/stdout-used-before-init` and `mpi/stdout-flushed-before-init`.

**Found by.** A tester of the MPI layer.
