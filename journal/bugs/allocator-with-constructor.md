# A program whose allocator has a constructor died before main

**Symptom.** With no move, of SIGSEGV.

**Cause.** ferry corrects bindings before each library's constructors, and used the heap for that.

**Fix.** At the start it does so only for a library that has a weak reference to MPI, or its own stub of it. One that starts before such an allocator would still crash.

**Cost.** None.

**Test.** `process/allocator-with-constructor`.
`process/weak-mpi-before-allocator` is expected to fail.

**Found by.** A tester of recent fixes.
