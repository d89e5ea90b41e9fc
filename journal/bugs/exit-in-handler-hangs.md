# exit in a signal handler could hang in ferry's destructor

**Symptom.** A handler called `exit` while the program was in `malloc`. The rank hung in 11 of 26 runs; under Open MPI's `mpirun` it ended.

**Cause.** The preloaded library's destructor noted the libraries that had been loaded since the start, and took memory for their names.

**Fix.** They are noted as they are loaded, so the destructor has nothing left to do.

**Cost.** None.

**Test.** `process/exit-in-handler-hangs`.

**Found by.** A tester of programs and their input and output.
