# A library's constructor finds a call that its MPI lacks

**Symptom.** It asks `dlsym` for `MPI_Session_init` under Open MPI 4, and gets ferry's wrapper.

**Cause.** The [absent calls](absent-calls-seem-present.md) are hidden before a library's constructors only if it has a weak reference to MPI.

**Fix.** None. Hiding them before every library mended this, but a failed `dlsym` uses the heap, which [crashed other programs](allocator-with-constructor.md). A search of the symbol tables without the heap was not tried.

**Cost.** None.

**Test.** `mpi/constructor-asks-for-sessions`, which is expected to fail.

**Found by.** A tester of recent fixes.
