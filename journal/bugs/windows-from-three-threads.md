# Threads that made windows at once hung under Open MPI 5

**Symptom.** With no move, all threads stood in the library's choice of a communicator's number.

**Cause.** Under ferry the library took its component `rdma`, which makes three communicators for a window. Open MPI 5.0.11 can deadlock when threads do that:
three threads that each duplicate and split hung under its own `mpiexec` in 3 of 3 runs. On one node `mpiexec` takes another component for these windows.

**Fix.** A component of ferry's makes the library's window, with no communicator. If a release's window has another size, `rdma` stays.

**Cost.** ferry spells out two more of the library's structs. A new window's name is empty, as MPI says, and not "rdma window 3".

**Test.** `mpi/windows-from-three-threads`.

**Found by.** An independent tester (a model).
