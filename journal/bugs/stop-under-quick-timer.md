# A rank that read the clock under a quick timer could not be stopped

**How it showed.** A test of the gate stops a process 90 times that calls `clock_gettime` in a loop, under an interval timer of 2 ms. Each of 65 runs failed after 5 s with
"stays in a signal handler that interrupted it reading the clock", in a stop without a gate. A move of such a rank would have been refused.

**The cause.** A thread that is found in the vDSO runs on, traced, for a growing pause. A signal stops a traced thread, and nobody passed it on before the pause was over. Once the pause was longer than the timer's period,
the next signal was always pending when the handler returned.

**The fix.** The tracer passes signals on during the pause. It costs nothing to a thread that is not in the vDSO.

**The test** is `ClosedGate.MakesEachCallOnceWhileItOpensClosesAndMoves`, which found it.
