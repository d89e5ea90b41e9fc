# A rank that was started without standard output printed into ferry's PMI socket

**Symptom.** Under MPICH and Intel MPI, with no move, the job stopped with 125 and blamed dynamic processes.

**Cause.** That socket got the lowest free number, [as links did](closed-stdout-becomes-link.md).

**Fix.** Both its ends are moved above descriptor 2.

**Cost.** None.

**Test.** `mpi/stdout-closed-before-init`.

**Found by.** A tester of recent fixes.
