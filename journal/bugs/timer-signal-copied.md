# A timer's pending signal was parted from its timer

**Symptom.** After a move, `timer_getoverrun` had lost 200 ticks, and the signal of a deleted timer still came.

**Cause.** The signal was queued anew, as a copy that belonged to no timer.

**Fix.** The source takes the signal, which tells the overruns, and sets the timer to its first expiry, so that the kernel raises it again. The destination sets the new timer to that time too. Ticks within the freeze now count as well.

A copy is still carried if the timer is on a CPU clock, which has no past at the destination, or if another sender has the same signal pending.

**Cost.** Setting the timer clears what `timer_getoverrun` says of the signal before the pending one, also in a dry run. Such a timer on `CLOCK_REALTIME` follows later steps of that clock.

**Test.** `state/timer-overruns-lost` and `state/deleted-timer-fires`.

**Found by.** An independent tester (a model).
