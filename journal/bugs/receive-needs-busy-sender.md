# A long receive waited until its sender called MPI

**Symptom.** Under Open MPI 5, a rank that began a send of 1 MiB and then watched a shared window waited for ever.

**Cause.** The receiver reads a long message, and only the library's poll answered.

**Fix.** Reads go by the lane of windows, so [the service thread answers](target-does-not-poll.md).

At first a read also [called for credit](order-behind-messages.md), as a one-sided call does. So a sender that computed took in all short messages ahead of the read, and grew by 307 MiB in place of 43.
Another tester (a model) found that. Now a read waits for credit like any message: behind more than 32 MiB of unreceived ones, it still needs the sender to call MPI.

**Cost.** A sender that leaves a read unanswered for 2 s during a move by replay loses its twin, as a window's target does.

**Test.** `mpi/receive-needs-busy-sender` and `mpi/flood-ahead-of-long-read`.

**Found by.** An independent tester (a model).
