# A rank that polled its own window never saw the write that it waited for

**Symptom.** A loop of `MPI_Fetch_and_op` and `MPI_Win_flush_local` never ended if the writer was on another node, under all four MPIs.

**Cause.** Neither call polled, so the writer's order was never carried out.

**Fix.** Local flushes serve orders as the others do. Any other loop that does not poll, such as one of requests that are complete at once,
is [left to the service thread](target-does-not-poll.md).

**Cost.** A local flush polls: every time while orders come, and otherwise once in 32 calls.

**Test.** `mpi/poll-with-flush-local`.

**Found by.** The reviews of 0432b01.
