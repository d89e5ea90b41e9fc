# MPI_Finalize hung if a destructor was to receive a buffered message

**Symptom.** Ranks sent each other 1 MiB in buffered mode, and received it in the destructor of an attribute of `MPI_COMM_SELF`. They hung under
MPICH, Intel MPI and Open MPI 5. Under their own launchers they end.

**Cause.** ferry waited for [its copies](bsend-refused-in-freeze.md) to be sent before it called the library's `MPI_Finalize`, which runs those destructors.

**Fix.** ferry waits in the destructor of an attribute of its own. It sets that at the end of `MPI_Init`, so that it runs last.

**Cost.** One attribute of `MPI_COMM_SELF`.

**Test.** `test_a_destructor_in_mpi_finalize_receives_and_sends_buffered_messages`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
