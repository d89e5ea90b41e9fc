# A collective behind many sends never ended

**Symptom.** Two ranks each began 250 MiB of sends in pieces of 32 KiB, and then called `MPI_Allreduce`. On a node of 400 MiB that never ended. Under `mpirun` it takes 1 s.

**Cause.** No message of up to 64 KiB became an offer, so the receiver had to store all that lay before the sum's message.

**Fix.** A crowded rank gets offers from 1 KiB on. Under Open MPI 5 the sender turns to that library's own rendezvous.

**Cost.** [Flow control](../flow-control.md#data-stays-with-its-sender) has it, and what is left under Open MPI 5.

**Test.** `messages/barrier-behind-isends-hangs`, `messages/barrier-behind-isends-under-other-mpis` and `EngineTest.AMessagePassesThoseThatStayWithTheirSender`. `staying.c` checks each word under all four MPIs.

**Found by.** An independent tester (a model).
