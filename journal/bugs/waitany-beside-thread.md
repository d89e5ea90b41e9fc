# MPI_Waitany named a request that had not completed

**Symptom.** Under Open MPI, with two threads in MPI on a crowded machine, `MPI_Waitany` gave the last call's index and an empty status. The job ended with 0 and a wrong digest. It needs no move, and Open MPI 5's own `mpirun` showed it too.

**Cause.** Not traced. It fits a thread that completes a request and is preempted before it lowers the waiter's count, which is on the waiter's stack. The next wait has its count at that address.

**Fix.** Under Open MPI with `MPI_THREAD_MULTIPLE`, `MPI_Waitany` and `MPI_Waitsome` repeat the library's test calls, which keep no such count. Open MPI 4's `MPI_Testany` drops the error of a persistent request, as a tester of this fix found, so ferry's plug-in passes that on.

**Cost.** Several threads that wait so all poll, where one did. With sparse messages they used 0.7 to 0.8 cores, against 0.2 to 0.6. Drains of such ranks with `--method replay` took up to 13 s, against 6. On a shared core a waiter could sleep for up to 0.1 s
after another thread had completed its generalised request, so `MPI_Grequest_complete` now wakes the threads that sleep (`mpi/waitany-sleeps-through-grequest`). Under Open MPI 4, `MPI_Testany` now reports such an error too.

**Test.** `mpi/waitany-beside-thread`. It is a race, and failed 3 of 3 runs without the fix. `mpi/waitany-hides-truncation`.

**Found by.** The audit.
