# A buffered send that overflows its buffer waits, and can hang

**Symptom.** Two ranks sent each other buffered messages until they got an error, and meant to receive only then. Both hung. Under MPICH's own `mpiexec` they get `MPI_ERR_BUFFER`.

**Cause.** Since [a drain made such sends fail](bsend-refused-in-freeze.md), they wait for room without a deadline.

**Fix.** The send fails once its wait is shown to be a deadlock: all receivers of its copies wait for room too, and so do all of theirs. `overflow_watch.h` has the method.
A rank that is frozen, computes or receives gives no answer, and so keeps the wait alive.

A deadline was tried first, and ended jobs during long freezes. One that does not run during freezes would still refuse the sends to a
rank that is only catching up, or is on a paused node.

**Still open.** The wait stays if a receiver waits in another call, such as a barrier. So it does under Open MPI 4, whose own `mpirun` hangs too, with `MPI_THREAD_MULTIPLE` or an open session, and if the copies are on several communicators besides the world.

**Cost.** Empty messages between ranks that have waited for room for over 0.5 s.

**Test.** `mpi/bsend-overflow-waits` and `mpi/bsend-chain-ends-at-slow-rank`. `mpi/bsend-overflow-of-one-rank` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
