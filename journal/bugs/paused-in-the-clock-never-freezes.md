# A paused rank that had been reading the clock could not be frozen

**Symptom.** `Transfer.PausedProcessStaysPausedAfterAnAbort` failed in a whole run, with "got too little CPU time to stop within 60 s". Under load it hung about once in 100 runs. A move of a rank that SIGSTOP had paused would fail in the same way.

**Cause.** A thread that stands in the vDSO is let run for a moment, and then interrupted again. To seize a paused thread gives two stops, one for the pause and one for the interrupt.
So the thread stopped again at once, without running. The next interrupt found it stopped, and was kept for later, and so on in every round.

**Fix.** A thread that has already stopped is not interrupted.

**Cost.** One read in `/proc` for each such round. A thread that a gate traces takes another path, which was not tried with a pause in the vDSO.

**Test.** `Transfer.ProcessThatWasPausedWhileReadingTheClockIsFrozen`, which hung in 4 of 4 runs before.

**Found by.** A whole run of the tests.
