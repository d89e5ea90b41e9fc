# A hung mount that the job never used kept ferry run from ending

**Symptom.** A node with such a FUSE mount was drained. All ranks ended, and `ferry run --local` returned only when the server was back.

**Cause.** A drain [opens every mount](static-helper-not-synced.md) on a thread. A request that a FUSE program has read cannot be killed, so the agent could not be reaped, and the launcher waited for that.

**Fix.** The launcher stops waiting 3 s after its SIGKILL. The first open of each mount is made by a thread without the agent's descriptors, so that it cannot keep the agent's port; no test looks at that port.

**Cost.** The launcher then ends 8 s late. The dead agent stays in the table of processes until the server answers.

**Test.** `process/unused-mount-hangs`.

**Found by.** A tester of recent fixes.
