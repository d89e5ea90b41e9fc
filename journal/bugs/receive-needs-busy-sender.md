# A long receive waited until its sender called MPI

**Symptom.** Under Open MPI 5, a rank that began a send of 1 MiB and then watched a shared window waited for ever.

**Cause.** The receiver reads a long message, and only the library's poll answered.

**Fix.** Reads go by the lane of windows, so [the service thread answers](target-does-not-poll.md).

**Cost.** A sender that leaves a read unanswered for 2 s during a move by replay loses its twin, as a window's target does.

**Test.** `mpi/receive-needs-busy-sender`.

**Found by.** An independent tester (a model).
