# A thread with a small stack crashed in MPI

**Symptom.** On two nodes, a thread with a stack of 64 KiB died of SIGSEGV in `MPI_Allreduce` under Intel MPI. With 32 KiB it did so under MPICH and Open MPI 5 too.
Under their own launchers, on one node, those two run with 16 KiB and Intel MPI with 32.

**Cause.** A thread that waits in MPI reads the links itself, and a TCP link read into 36 KiB of the stack.

**Fix.** A rank's links share one buffer in the engine. The same program now runs with 24 KiB, and with 40 KiB under Intel MPI. So ferry can still need about 8 KiB more than the library alone.

**Test.** `test_collectives_keep_the_librarys_manners[intel-small-stack]`.

**Found by.** A second reader.
