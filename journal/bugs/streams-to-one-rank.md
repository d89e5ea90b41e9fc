# A waiting rank took in all that any rank would send it

**Symptom.** Rank 0 received each rank's field in turn, in planes of 128 KiB, and grew by 540 to 710 MiB. Under `mpirun` it grows by 1 MiB.

**Cause.** Messages of up to 256 KiB were eager, and after 16 empty polls a rank gave credit to all senders, however crowded it was.
Open MPI 5 kept its unexpected messages where ferry did not count them.

**Fix.** A crowded rank says so in each header, and senders turn messages of over 64 KiB into offers. A sender that has added to the backlog gets credit
as its messages are taken, and otherwise [only as time passes](../flow-control.md). Open MPI 5 takes the memory for unexpected messages
from ferry, and its eager limit is 64 KiB.

**Cost.** A bit in the frame header. A program that must pass over more than 32 MiB waits 250 ms or more for each further quarter, or for each MiB while it
receives other messages. Under Open MPI 5, messages of 64 to 256 KiB take a round trip more. Two crowded ranks that send each other over 64 KiB
before they receive now hang, as they do under Open MPI's and MPICH's own launchers.

**Test.** `mpi/streams-to-one-rank`; `backlog_test.cpp`; against hangs, `test_a_rank_takes_in_what_it_must_pass_over` under all four MPIs.

**Found by.** The reviews of 0432b01.
