# A rank's first peak was forgotten if it came during a pre-copy

**Symptom.** A later move took the rank to a node without room for that peak.

**Cause.** The destination took the peak from the booking, which precedes the pre-copy.

**Fix.** The source reads it again in the freeze, and sends it with the agent's state. The move under way is not checked against it again.

**Cost.** A new field in that state.

**Test.** `memory/peak-in-pre-copy`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
