# A job that Ctrl-Z holds cannot be drained

**Symptom.** A drain of such a job fails after 5 s with "the rank did not answer; is it stopped?", even with a deadline.

**Cause.** A rank must run to flush its channels.

**Fix.** None. The agent could continue the rank for the move, and stop it again. That was not built: the program would compute meanwhile, against [promise P89](../../tests/promises/list.md). `ferry status` says that Ctrl-Z holds the ranks, and `fg` or `ferry attach` lets the drain succeed.

**Cost.** A suspended job is lost with a node that is reclaimed.

**Test.** `control/suspended-job-misses-deadline`, which is expected to fail.

**Found by.** An independent tester (a model).
