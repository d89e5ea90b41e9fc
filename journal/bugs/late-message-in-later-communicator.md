# A late message of a freed communicator turns up in a later one

**Symptom.** A faulty program sends on a communicator that its receiver has freed. A probe on the receiver's next communicator finds the message. That is so under all four MPIs, and under each one's own launcher too.

**Cause.** The library gives the new communicator the old one's number, and a message carries nothing else.

**Fix.** None, and none was built. A barrier in `MPI_Comm_free` would hang programs whose ranks free at different times, as this case's do. A receiver that only waits for messages in flight misses one that is not yet sent.
A number that is never used again would have to be chosen within the library.

So this is a limit. MPI requires that a communicator has no message under way that nobody will receive. The stray message and a legal one of the later communicator have the same bytes, the same sender and the same time of arrival, so no layer below the library can deliver one and drop the other.
A second reader (a model) has checked this proof, and found no gap.

**Cost.** None.

**Test.** `mpi/late-message-in-later-communicator` expects the stray message, and its control run gets it under `mpirun`.

**Found by.** A review of the manual.
