# A rank that exited during a replay was reported as a broken destination

**Symptom.** The reason was that the other end had closed the connection. Any error of the source in these steps also excluded the
destination.

**Cause.** The steps of a replay waited for the destination's explanation without asking who had broken the streams.

**Fix.** They fail as the other steps of a copy do.

**Cost.** None.

**Test.** `test_replay.py -k exits_during`.

**Found by.** The reviews of 0432b01.
