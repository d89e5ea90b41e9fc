# A one-sided call waits behind unreceived messages

**Symptom.** A put that followed 180 MB of short messages took 23 s, while its target did not call MPI.

**Cause.** Orders keep their place in the channel. A target that is not in MPI raises its bound by a quarter only at [each probe](target-does-not-poll.md), every 2 s.

**Fix.** The sender calls for credit every 270 ms for as long as an order waits. So the bound rises as fast as at a target that waits in MPI, and no further than the order lies.

First, a target that went on relieving its senders for 2 s after each probe was tried. The put still took 10 s, and each probe could let
the backlog grow several times over, since the target cannot tell how far back the order is.

**Cost.** An acknowledgement in each such interval. The wait still grows with the logarithm of the bytes.

**Test.** `mpi/order-behind-messages`.

**Found by.** A review of the manual.
