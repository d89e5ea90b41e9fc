# MPI_Finalize hung if only some ranks had used a session

**Symptom.** Under MPICH, with no move, the other ranks never returned from it.

**Cause.** ferry adds a barrier to MPICH's `MPI_Finalize`. A rank that had ever opened a session left it out.

**Fix.** Every rank enters it once: in `MPI_Finalize`, or if a session is open then, at the end of its last one or at its exit.

The first attempt always entered it in `MPI_Finalize`. That needed the library's progress, and would have hung a rank that sends on a session afterwards.

**Cost.** A rank's `MPI_Finalize` waits until the other ranks have ended their open sessions.

**Test.** `mpi/session-on-some-ranks` and `mpi/session-outlasts-finalize`.

**Found by.** An independent tester (a model).
