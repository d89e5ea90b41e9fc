# After a move, SIGXCPU came late or not at all

**Symptom.** A rank with a soft `RLIMIT_CPU` got two signals in place of three. On a busy machine `review/cpu-limit-signals-doubled` showed it, since the rank then uses more time before its move.

**Cause.** [The first fix](cpu-time-one-way.md) raised only the first signal by a timer, and only after a second or more on earlier hosts. All others came from the new kernel, late by that time. A timer that repeats doubles the kernel's signals, since it cannot add a second to the limit as the kernel does.

**Fix.** The keeper does what the kernel does. It reads each moved process's limit and clock, and when the sum is due, adds a second to the limit and sends the signal. It waits while a freeze has the process stopped. So it also serves static programs, processes without a handler, and limits that another process changes. The timer and four wrappers are gone.

An independent tester (a model) then had a program killed that set its limit by its own clock after an `exec`, which drops the carried time. The keeper now leaves such a process to the kernel (`state/cpu-budget-after-exec-kills`). A static program's clock lacks that time too, and a second tester had one killed in the same way. It is now left to the kernel as well (`state/cpu-budget-of-static-program-kills`).

Rejected: a wrapper round the program's handler, which misses static programs; and a timer of the keeper's on the process's clock, which makes that clock coarse for the program. The hard limit still counts from the move, which only ever kills later.

**Cost.** A moved rank's keeper wakes twice a second, and every 20 ms near a limit. A limit that is set after a move is seen up to 0.5 s late. The signal names process 1 as its sender.

**Test.** `state/cpu-limit-signals-come-late`.

**Found by.** The test suite.
