# Under MPICH and Intel MPI, a failure after MPI_Finalize cost the output of the other ranks

**Symptom.** One rank returned 3 after `MPI_Finalize`, while the others were still writing their results. ferry killed them. The
launchers of MPICH and Intel MPI let them finish, and exit with the OR of all statuses.

**Cause.** The agent followed Open MPI's rule for every library: any status but 0 ends the job.

**Fix.** The rank says with `Finalized` which rule its library has. Under that of MPICH, a rank that then exits is reported as
exited, with its status. The root joins the statuses when all ranks have exited, or when others wait for the failed rank in a
second `MPI_Init`. Death by a signal still ends the job, as under MPICH, [except under Intel MPI](intel-signal-after-finalize.md).

**Cost.** `Finalized` and `RankReport` have new fields.

**Test.** `test_a_failure_after_mpi_finalize_ends_the_others_only_if_the_librarys_launcher_would`.

**Found by.** A tester of the MPI layer.
