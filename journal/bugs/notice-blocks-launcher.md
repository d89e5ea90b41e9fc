# A notice or an event kept the launcher from its signals

**Symptom.** With a full pipe as standard error or as the event log, the launcher passed on no signal and ignored SIGTERM.

**Cause.** Both were written on the event loop.

**Fix.** Each has a thread. At its end the launcher waits for them, until a signal comes.

**Cost.** One or two more threads. Beyond 100,000 waiting lines, further ones are only counted.

**Test.** `control/notice-blocks-launcher`, `control/event-log-blocks-launcher`.

**Found by.** An independent tester (a model). The event log, by reading.
