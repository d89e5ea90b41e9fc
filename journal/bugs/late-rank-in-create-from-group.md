# Under Open MPI 5, MPI_Comm_create_from_group hung if a rank came late

**Symptom.** With no move, all ranks waited in the call for good. The late rank had been in another MPI call meanwhile.

**Cause.** ob1 puts aside a fragment for a communicator that the rank has not made yet. If that comes from a session, the fragment has a longer header, and ob1 never matches it afterwards.
Under `mpirun` this hardly shows, since `PMIx_Group_construct` blocks until all members have called it. ferry's returns at once.

**Fix.** The transport keeps such a fragment until ob1 has the communicator. To block like `mpirun` would have stopped the rank's other messages, and would not have helped a rank that has another thread in MPI.

**What is left.** Open MPI marks the communicator as ready a few instructions after ob1 has it. Another thread that polls just then can still lose the fragment. That gap is part of a longer one under `mpirun`, and no test has hit it.
That is a limit, since the race is the library's: under `mpirun` ob1 gets the fragment at any time in that gap, and under ferry only in its last instructions. So every order of events that hangs here hangs there too.
ferry could narrow it further only by reading more of the communicator's private fields, and no test could show that it had.
A second reader (a model) has checked this argument, but not against Open MPI's source.

**Cost.** One flag is read in each poll. ferry relies on more of Open MPI 5's internals: that header, the table of communicators, and two entries of `mca_pml`.

**Test.** `mpi/late-rank-in-create-from-group`.

**Found by.** The audit.
