# A library's constructor found a call that its MPI lacks

**Symptom.** It asked `dlsym` for `MPI_Session_init` under Open MPI 4, and got ferry's wrapper.

**Cause.** The [absent calls](absent-calls-seem-present.md) were hidden before a library's constructors only if it had a weak reference to MPI.

**Fix.** They are also hidden before those of a library that calls `dlsym`. ferry then searches the loaded objects' hash tables itself, since a failed `dlsym` uses the heap, which has
[crashed other programs](allocator-with-constructor.md). If any object lacks a GNU hash table, the calls are hidden as late as before.

**Cost.** Each library that starts before ferry's has its relocations read once more.

**Test.** `mpi/constructor-asks-for-sessions`.

**Found by.** A tester of recent fixes.
