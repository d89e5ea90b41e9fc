# Under Intel MPI, a crash after MPI_Finalize cost the output of the other ranks

**Symptom.** A signal killed one rank after `MPI_Finalize`, and ferry ended the others while they wrote their results. Intel's `mpiexec` lets them finish.

**Cause.** [The rule for MPICH](failure-after-finalize.md) covered only exits.

**Fix.** A rank of Intel MPI says with `Finalized` that it may also die alone. Its agent prints the signal, and reports it as exited with 128 plus that number. `mpiexec` exits with 255 instead.

**Cost.** `Finalized` and `RankReport` have one more field.

**Test.** `test_a_signal_after_mpi_finalize_ends_the_others_only_if_the_librarys_launcher_would`.

**Found by.** The fixer of failure-after-finalize, by comparing the launchers.
