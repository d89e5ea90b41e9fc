# A timer on a worker's CPU clock counted the main thread's time

**Symptom.** It never fired after a move.

**Cause.** `/proc` does not tell whose `CLOCK_THREAD_CPUTIME_ID` a timer has, and the main thread made all timers anew.

**Fix.** Each thread reads the timer twice in the freeze. The readings differ only in the thread that it counts. A timer that stands still is started for that moment. If its signal is pending, it then expires again. A first version refused that case (`review/idle-timer-of-thread-clock`). It also tried the threads in order, at each reading of the timers, and froze 256 profiled threads for 74 s. Now the thread that gets the signal is tried first, once.

**Cost.** One batch of calls for each such timer, or up to one for each thread if it signals the process.

**Test.** `state/timer-of-threads-clock`.

**Found by.** An independent tester (a model).
