# Two threads that opened sessions at once ended the job

**Symptom.** Under MPICH the rank died of SIGSEGV, or stopped with 125 and a false reason.

**Cause.** A plain flag told a nested call from the first. The second thread found it set, and entered the library before the launcher and the provider were ready.

**Fix.** A recursive lock covers each start.

**Cost.** None.

**Test.** `mpi/sessions-from-two-threads`.

**Found by.** An independent tester (a model).
