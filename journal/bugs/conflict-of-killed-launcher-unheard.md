# Nobody heard of a conflict in a return without a launcher

**Symptom.** A job's files came home with no launcher, another version kept a name, and the nodes rebooted. `ferry recover` exited 0, and the next job read the other version.

**Cause.** The store and its record went, and the conflict was only in the holder's memory.

**Fix.** None. This attempt (b3781e6f) was undone: The holder acts on such a receipt only when a command of the job asks. A later command has the store delivered again.

An independent tester (a model) showed a worse bug. The store was later delivered as if for the first time. It overwrote new input and put a restart file back (`returns/unheard-conflict-replaces-new-input`, `returns/unheard-conflict-repeats-rotation`). The log would have to keep the receipt too.

**Cost.** None now. Of the attempt: Until then the store takes room, and keeps later jobs off its first node.

**Test.** `returns/conflict-of-killed-launcher-unheard`. These cases are expected failures.

**Found by.** An independent tester (a model).
