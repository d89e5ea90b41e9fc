# A reset on a second network was blamed on the destination

**Symptom.** A firewall began to reject a second network during a copy. The move was not tried again, and the drain exited 1 or
passed the spare over.

**Cause.** Both ends took any broken stream for a failure of the destination.

**Fix.** If a state stream breaks or cannot be opened in a move that uses another network, the move is tried again over the listed
address alone. Only a failure there counts against the destination. The destination's abort says whether a stream broke first.

**Cost.** A field in `DestinationAborted`. After such a break, all moves from that node take the listed address for 20 s,
even if that is much slower.

**Test.** `network/second-network-reset`.

**Found by.** The reviews of 0432b01.
