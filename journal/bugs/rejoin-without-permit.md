# For 40 s a rejoining agent ran code for the job's key alone

**Symptom.** Found by reading. Whoever had a job's contact file could offer a job of that id to an agent that waited to rejoin, even if the
job had ended meanwhile, and then move a process to it.

**Cause.** Such an agent has no root key, and so took any permit.

**Fix.** The job's spec holds a digest of the permit. The agent gets it as an argument, and takes only an offer that has that permit. A
digest of the offer would not do, as the spec is no secret to a holder of the job's key.

**Cost.** The job's spec has a new field.

**Test.** `DaemonTest.OneThatRejoinsNeedsThePermit`.

**Found by.** A developer, by reading.
