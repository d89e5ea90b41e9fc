# mpirun crashed within a rank

**Symptom.** Open MPI 4's `mpirun` died of SIGSEGV. Within a rank of its own it says that it does not support recursive calls.

**Cause.** The variables that lead a rank to ferry made `mpirun` choose a component that cannot be a server.

**Fix.** ferry removes three of them in that program, which then gives its usual refusal.

**Cost.** None.

**Test.** `apps/mpirun-inside-rank-crashes`.

**Found by.** An independent tester (a model).
