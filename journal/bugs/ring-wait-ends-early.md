# A stop ended an io_uring's wait for completions

**Symptom.** After a dry run or a move, an `io_uring_enter` that submits and waits had returned success, and its completion was not there.

**Cause.** A stop ends the wait as a signal does. The call hides that: it returns the number submitted, or zero if any completion is there. So ferry saw a call that had ended.

**Fix.** Such a call is made again on the trampoline, with nothing to submit and the time that it has left, and then returns its first result. If the wait was over anyway, the second ends at once.

A timeout request also ends a wait for several completions, and a second wait would miss one that has expired. So a call is not repeated if the ring holds an `ETIME`, and no thread is stopped while it sleeps in a wait for several.

**Cost.** A rank with a thread that sleeps in such a wait for 5 s is refused by name.

**Test.** `IoUring.ACallThatSubmitsAndWaitsGoesOnWaiting`.

**Found by.** A tester of runtimes' kernel objects.
