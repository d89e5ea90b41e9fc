# A copy that was almost done was aborted, and the MTU was blamed

**Symptom.** On real machines, a copy of 6 GB was aborted after the ranks had been frozen for 66 s, when three of four had been sent. The next attempt used small packets, and froze them for 101 s.
Two of six full nodes that left one machine together were aborted in the same way.

**Cause.** On a congested link one stream can lose packet after packet while the others deliver, and TCP doubles its pause each time. Once the others were done, the copy stood still, and after 8 s
that counted as a path that drops large packets. The source's kernel had resent nothing in the last 7 of them.

**Fix.** A stream that has starved beside others gets as long again, up to 56 s more.

**Cost.** The ranks stay frozen until TCP tries again. A path that goes bad while a stream starves is given up later.

**Test.** `Stalls.AStreamThatHasStarvedGetsAsLongAgainOnceTheOthersAreDone`. The fix has not met a real network.

**Found by.** [The run with heavy ranks](../cluster-runs.md).
