# A one-sided call waits behind unreceived messages

**Symptom.** A put that followed 180 MB of short messages took 23 s, while its target did not call MPI.

**Cause.** Orders keep their place in the channel. A target that is not in MPI raises its bound by a quarter only at [each probe](target-does-not-poll.md), every 2 s.

**Fix.** None. A target that went on relieving its senders for 2 s after each such probe was tried. The put still took 10 s, and each probe could let
the backlog grow several times over, since the target cannot tell how far back the order is. The wait grows with the logarithm of the bytes, and always ends.

**Cost.** None.

**Test.** `mpi/order-behind-messages`, which is expected to fail.

**Found by.** A review of the manual.
