# A program whose allocator has a constructor died before main

**Symptom.** With no move, of SIGSEGV.

**Cause.** ferry corrects bindings before each library's constructors, and used the heap for that.

**Fix.** At first it did so only for a library that has a weak reference to MPI, which could still crash. Now it reads the loaded objects' own hash tables,
in place of a list of the objects and of calls of `dlsym` that fail. Both took memory.

**Cost.** None.

**Test.** `process/allocator-with-constructor` and `process/weak-mpi-before-allocator`.

**Found by.** A tester of recent fixes.
