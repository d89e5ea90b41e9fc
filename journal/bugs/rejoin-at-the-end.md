# A node that rejoined as its job ended declined the next job

**Symptom.** For three node timeouts a launch failed with "its agent is busy with job".

**Cause.** The agent had accepted the running job and found no other node, which looks like a cut.

**Fix.** A standing agent that has met no other node of the job that it rejoins gives way to a new job. It remembers if it was drained.

**Cost.** A launch can take such a spare from a job that does still run, as it could have a moment earlier.

**Test.** `control/rejoin-at-the-end`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
