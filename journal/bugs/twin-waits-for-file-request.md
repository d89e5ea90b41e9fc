# A twin waited for ever for MPI_File_iwrite_at

**Symptom.** Under MPICH, `--method replay` froze a rank of 4 MB for 60 s.

**Cause.** The C library ends an `aio_write` by queueing signal 0. The twin was denied that call, so the write got `EPERM`, and MPICH polls a failed write for ever. The first guess, that a thread was held in its write, was wrong.

**Fix.** That call seems to succeed. A twin that spins for another reason still takes the whole wait under `--method replay`.

**Cost.** None.

**Test.** `mpi/twin-waits-for-file-request`.

**Found by.** An independent tester (a model).
