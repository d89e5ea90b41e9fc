# A buffered send that overflows its buffer waits, and can hang

**Symptom.** Two ranks sent each other buffered messages until they got an error, and meant to receive only then. Both hung. Under MPICH's own `mpiexec` they get `MPI_ERR_BUFFER`.

**Cause.** Since [a drain made such sends fail](bsend-refused-in-freeze.md), they wait for room without a deadline.

**Fix.** None. A deadline was tried first, and ended jobs during long freezes. One that does not run during freezes would still refuse the sends to a
rank that is only catching up, or is on a paused node. MPI calls an overflow an error of the program, so the wait stays.

**Test.** `mpi/bsend-overflow-waits`, which is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
