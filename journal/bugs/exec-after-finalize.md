# A rank that called `exec` after `MPI_Finalize` could not be drained

**Symptom.** Each drain failed after 5 s with "the rank did not answer".

**Cause.** The agent saw the end of an MPI program only as the end of its process, and so asked a library that was gone to flush.

**Fix.** The agent notes the addresses of the program's code and stack in `/proc/PID/stat`. After `MPI_Finalize` a worker compares them every 0.1 s.
Without random addresses, it can miss a program that executes itself again.

A first fix read `/proc/PID/mem` on the event loop, and was taken back: that read can wait for a rank that waits for a hung file system.

**Cost.** One more thread in an agent whose rank outlasts `MPI_Finalize` by 0.1 s. A move that is under way at the `exec` can still fail.

**Test.** `control/exec-after-finalize`.

**Found by.** An independent tester (a model).
