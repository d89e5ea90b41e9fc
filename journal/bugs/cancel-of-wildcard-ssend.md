# Under MPICH, cancelling a receive that was still filling crashed the rank

**Symptom.** `MPI_Cancel` of a receive from any source that had matched a synchronous or long message ended in "Internal error" or SIGSEGV. With a strided buffer it gave wrong data.

**Cause.** [The earlier fix](cancel-of-matched-wildcard.md) covered a receive that had ended. This one still waited for its bytes. MPICH found no completion, took it for cancelled, and freed the request.

**Fix.** The mailbox lists the receives that are filling, and a cancellation waits for such a one.

**Cost.** That `MPI_Cancel` lasts until the message has come, also through its sender's freeze. The sender need not be in MPI. Each such receive enters and leaves a list.

**Test.** `mpi/cancel-of-wildcard-ssend`.

**Found by.** A tester of recent fixes.
