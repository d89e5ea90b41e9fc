# A drain ended the job if the node's TMPDIR did not answer

**Symptom.** The job did not use `TMPDIR`, and survived the stall if nobody drained. A drain stopped the agent's heartbeats, and
the node counted as lost.

**Cause.** The agent's event loop read the notes and opened the lock gate, which were in `TMPDIR`.

**Fix.** Both are [in memory](notes-on-failing-tmpdir.md), so those calls cannot wait for a disk or a server.

**Cost.** None.

**Test.** `network/tmpdir-server-stalls`, `control/drain-with-hung-tmpdir`.

**Found by.** The reviews of 0432b01.
