# A holder's hung disk kept `ferry run` waiting for ever

**Symptom.** The spare's disk stopped answering, and the job succeeded. `ferry run` waited with no limit and no message.

**Cause.** The return begins by joining the thread that watches the store. That thread hung in a read, and a wait for a thread does not count as a hang. The first guess was the survey of the store, which was never reached.

**Fix.** The waiting worker puts that thread under its own watch for hangs.

**Cost.** None.

**Test.** `core/holders-disk-hangs-at-the-end`.

**Found by.** An independent tester (a model).
