# A hung TMPDIR stopped the agent's event loop

**Symptom.** A node whose `TMPDIR` hung counted as lost as soon as it was drained, or was chosen as a destination, and the job
ended.

**Cause.** The loop read the notes there, and called `access` on that directory for each arrival.

**Fix.** The notes are [in memory](notes-on-failing-tmpdir.md). The agent chooses its temporary directory once, as it starts.

**Cost.** An agent whose `TMPDIR` becomes read-only later no longer turns to `/tmp`. It refuses the ranks that need a `TMPDIR`
from it.

**Test.** `control/drain-with-hung-tmpdir`, `control/destination-with-hung-tmpdir`.

**Found by.** The reviews of 0432b01.
