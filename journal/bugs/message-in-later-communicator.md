# A new communicator received a message of a freed one

**Symptom.** Under Intel MPI, a message that nobody had received turned up in the next communicator. Such a program is erroneous,
but Intel's `mpiexec` gives the right answer on one node.

**Cause.** The library gives a communicator's number out again, and ferry keeps unexpected messages by that number.

**Fix.** Under MPICH and Intel MPI, what waits is dropped [when the communicator ends](stale-message-and-persistent-receive.md).
A message that is still on its way is not seen; under Intel's `mpiexec` it reaches the next communicator too.

**Cost.** One probe for each communicator that is freed.

**Test.** `limits/message-in-later-communicator`, `limits/receive-after-free`, and `stale_messages` in `test_other_mpis.py`.

**Found by.** The reviews of 0432b01.
