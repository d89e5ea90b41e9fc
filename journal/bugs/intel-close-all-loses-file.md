# ferry closed a file of a program that had closed all descriptors

**Symptom.** Under Intel MPI and MPICH, with no move, a result file was empty and the status was 0. The program had called `closefrom` after `MPI_Finalize`.

**Cause.** The socket of the thread that serves PMI was not among [the descriptors that ferry keeps](closing-after-finalize.md). That thread woke, and closed the number again, which by then was the file's.

**Fix.** The socket is kept too, and the thread never closes it.

**Cost.** One descriptor stays open after `MPI_Finalize`.

**Test.** `mpi/intel-close-all-loses-file`.

**Found by.** A tester of recent fixes.
