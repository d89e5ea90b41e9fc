# A job that Ctrl-Z held could not be drained

**Symptom.** A drain of such a job failed after 5 s with "the rank did not answer; is it stopped?", even with a deadline.

**Cause.** A rank must run to flush its channels.

**Fix.** The source continues the rank for the flush. A new `SIGSTOP` waits among its held signals, and reaches it at whichever end gets the rank.

**Cost.** The program runs from the flush until the freeze, and for a moment after its arrival, and gets a `SIGCONT`. Letting only ferry's thread run was not built: a stopped thread of the program may hold the engine's lock.

**Test.** `control/suspended-job-misses-deadline` and `dying/suspended-ranks-stay-stopped`.

**Found by.** An independent tester (a model).
