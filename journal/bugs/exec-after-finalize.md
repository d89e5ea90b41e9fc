# A rank that called `exec` after `MPI_Finalize` could not be drained

**Symptom.** Each drain failed after 5 s with "the rank did not answer".

**Cause.** The agent saw the end of an MPI program only as the end of its process, and so asked a library that was gone to flush.

**Fix.** The agent keeps the process's `/proc/PID/mem` open, which reads as empty once that address space is gone. After `MPI_Finalize` it tries that every 0.1 s.

**Cost.** One more descriptor for each rank in its agent. A move that is under way at the `exec` can still fail.

**Test.** `control/exec-after-finalize`.

**Found by.** An independent tester (a model).

**The fix was taken back, and the bug is open.** It read `/proc/PID/mem` on the event loop. That read can wait for a rank that waits for a hung file system, which `test_fault_matrix_hangs.py` forbids. The read belongs on a worker.
