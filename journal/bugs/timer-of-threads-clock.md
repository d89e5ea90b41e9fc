# A timer on a worker's CPU clock counted the main thread's time

**Symptom.** It never fired after a move.

**Cause.** `/proc` does not tell whose `CLOCK_THREAD_CPUTIME_ID` a timer has, and the main thread made all timers anew.

**Fix.** Each thread reads the timer twice in the freeze. The readings differ only in the thread that it counts. A timer that stands still is started for that moment.

**Cost.** A move is refused for now while such a timer stands still and its signal is pending, since to start it would drop the signal.

**Test.** `state/timer-of-threads-clock`.

**Found by.** An independent tester (a model).
