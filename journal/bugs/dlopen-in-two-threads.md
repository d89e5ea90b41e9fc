# dlopen in two threads at once could crash

**Symptom.** About one start in 150 died of SIGSEGV, if the caller's run path named only missing directories. No move was needed.

**Cause.** ferry asks `dlinfo` where the loader will search. That call takes no lock, and the other thread's `dlopen` freed the list between the two questions.

**Fix.** ferry asks under the loader's lock. The C library has no call for that, but `dlsym` holds the lock while it runs the resolver of an indirect function.

**Cost.** A `dlsym` for each `dlopen` of a bare name. The library exports `ferry_ask_loader`.

**Test.** `process/dlopen-in-two-threads`.

**Found by.** A tester of recent fixes.
