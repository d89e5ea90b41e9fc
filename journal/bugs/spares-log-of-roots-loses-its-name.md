# A job took the name of root's live log on the spare

**Symptom.** A daemon of root's appended to a log in an open directory on each node. The drained node was off at the job's end, and the spare's log became `log.before-ferry-ID`.

**Cause.** Since 1b2cd018 that log travels, and its copy counted as the job's output.

**Fix.** An unchanged copy never takes the name of another user's file.

**Cost.** None.

**Test.** `returns/spares-log-of-roots-loses-its-name`.

**Found by.** An independent tester (a model).
