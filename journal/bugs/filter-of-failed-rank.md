# The filter of a rank that had failed was killed after half a second

**Symptom.** `./model > >(filter)` ended with status 3, and its log was cut or missing, without a word. Under `mpirun` the
filter finishes.

**Cause.** The job's end sent SIGTERM to every rank's processes, and also to those of the rank that had already failed.

**Fix.** If a rank's first process fails by itself and no MPI process is left, its other processes get 5 s. Those that are then
killed are named.

**Cost.** A failed job ends up to 5 s later if that rank has left a command that never ends, and that command gets no SIGTERM.

**Test.** `process/filter-of-failed-rank`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
