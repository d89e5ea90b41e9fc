# Under MPICH, cancelling a receive whose message had come crashed the rank

**Symptom.** `MPI_Cancel` of a receive from any source, just after a short `MPI_Isend`, ended in SIGSEGV.

**Cause.** MPICH reads the completion queue once after such a cancellation, and then frees the request. That read gave the end of the send, and the receive's completion came later.

**Fix.** A cancellation puts the receive's completion at the front of the queue.

**Cost.** A cancellation polls.

**Test.** `mpi/cancel-of-matched-wildcard`.

**Found by.** A tester of the MPI layer.
