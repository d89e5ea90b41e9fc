# `ferry run` returned before a rank's results had reached the node's temporary directory

**Symptom.** A job script that collected them at once found 2,061 of 20,000.

**Cause.** The keeper moves them after the agent has dropped the rank, and the agent waited 50 ms for that.

**Fix.** A node leaves the job only once the keepers of its exited ranks have ended, or after 20 s.

**Cost.** A job ends that much later if the disk of the agent's `TMPDIR` hangs.

**Test.** `process/leftovers-come-late`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
