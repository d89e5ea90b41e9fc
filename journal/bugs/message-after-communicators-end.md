# A message that came after its communicator's end reached the next one

**Symptom.** Under Open MPI 4, rank 1 sent a message that nobody received, after rank 0 had freed the communicator. Rank 0 got it on the next
communicator. Such a program is erroneous, but `mpirun` gave the right answer.

**Cause.** Unreceived messages were dropped [only when a communicator ended](message-in-later-communicator.md).

**Fix.** Under Open MPI 4 they are also dropped when a communicator gets that number. No rank can have sent on it yet, since a barrier follows.
MPICH, Intel MPI and Open MPI 5 give such a message to the next communicator under their own launchers too, and are left so.

**Cost.** One probe for each new communicator.

**Test.** `test_a_message_that_comes_after_its_communicators_end_is_dropped`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
