# A failed task ends a farm under Hydra's rules

**Symptom.** Of several tasks that use no MPI, one exits with 3. Hydra lets the others finish, and ferry kills them.

**Cause.** `ends_alone` lets a rank fail alone only on the word of its MPI library, at `MPI_Finalize`.

**Fix.** Under [the launcher's rules](../launchers-rules.md), a rank may also fail alone before `MPI_Init`. The root already ended a job in which a rank waits for one that has exited.

**Cost.** None.

**Test.** `mpi/failed-task-ends-farm-under-hydra`, `launchers/failed-task-under-srun`. `launchers/failed-task-beside-mpi` guards against a hang, and passed before too.

**Found by.** An independent tester (a model).
