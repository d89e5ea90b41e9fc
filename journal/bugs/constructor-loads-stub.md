# A stub of MPI that a constructor had loaded ended the true MPI

**Symptom.** With no move, the job ended with 15.

**Cause.** [Sparing an allocator](allocator-with-constructor.md) left out all libraries that start before ferry's, and so one that their constructors load.

**Fix.** Each library is bound to its stub, whenever it starts.

**Cost.** None.

**Test.** `mpi/constructor-loads-stub`.

**Found by.** A tester of recent fixes.
