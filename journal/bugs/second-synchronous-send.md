# A synchronous send that had been received did not end

**Symptom.** Under MPICH and Intel MPI, a receiver set the first of two `MPI_Issend` with one envelope aside with `MPI_Mprobe`, and received
the second. The first send ended in its place, and the program deadlocked. It ends under their own `mpiexec` on one node.

**Cause.** On libfabric these libraries acknowledge a synchronous message by its envelope alone.

**Fix.** The provider knows such a send by the receive for its acknowledgement, which comes just before it. It sends the message as an offer,
and reports the acknowledgement when that offer has been taken. The library's own acknowledgement is dropped. A library that posts no such
receive is left as it was.

**Cost.** A short synchronous message takes one more round trip. Its receiver waits for the sender's service thread if the sender computes,
and for the move if it is frozen.

**Test.** `limits/second-synchronous-send`, and `test_a_synchronous_send_ends_with_its_own_receive`.

**Found by.** The reviews of 0432b01.
