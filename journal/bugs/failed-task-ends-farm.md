# A failed task ends a farm under Hydra's rules

**Symptom.** Of several tasks that use no MPI, one exits with 3. Hydra lets the others finish, and ferry kills them.

**Cause.** `ends_alone` lets a rank fail alone only on the word of its MPI library, at `MPI_Finalize`.

**Fix.** None was tried. The agents would need the launcher's rules, and must still end a job whose other ranks wait in `MPI_Init` for the one that failed.

**Cost.** None.

**Test.** `mpi/failed-task-ends-farm-under-hydra` is expected to fail.

**Found by.** An independent tester (a model).
