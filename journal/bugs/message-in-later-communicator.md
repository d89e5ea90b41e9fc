# A new communicator received a message of a freed one

**Symptom.** Under Intel MPI, a message that nobody had received turned up in the next communicator. Such a program is erroneous,
but Intel's `mpiexec` gives the right answer on one node.

**Cause.** The library gives a communicator's number out again, and ferry keeps unexpected messages by that number.

**Fix.** Under MPICH and Intel MPI, `MPI_Comm_free` first receives and drops what waits. Two gaps remain. A message that is still
on its way is not seen; under Intel's `mpiexec` it reaches the next communicator too. And a legal program can receive after the call has begun, by a persistent request or in an attribute's
destructor, so nothing is dropped in a rank that has made either.

**Cost.** One probe for each communicator that is freed.

**Test.** `limits/message-in-later-communicator`, `limits/receive-after-free`, and `stale_messages` in `test_other_mpis.py`.
`limits/stale-message-and-persistent-receive` is expected to fail.
