# Nobody heard of a conflict in a return without a launcher

**Symptom.** A job's files came home with no launcher, another version kept a name, and the nodes rebooted. `ferry recover` exited 0, and the next job read the other version.

**Cause.** The store and its record went, and the conflict was only in the holder's memory. And a launch that asked the holder printed only its losses.

**Fix.** Before it removes the store, the holder notes the outcome in `ID.NODE.conflicts`. A later agent reports it from there, and nothing is delivered again. The note goes once a command has asked. A command that shares the holder's `$FERRY_HOME` reads the note itself. A launch on that first node prints the conflict.

An earlier attempt (b3781e6f) was undone: The holder acts on such a receipt only when a command of the job asks. A later command has the store delivered again.

An independent tester (a model) showed a worse bug. The store was later delivered as if for the first time. It overwrote new input and put a restart file back (`returns/unheard-conflict-replaces-new-input`, `returns/unheard-conflict-repeats-rotation`).

**Cost.** `ferry recover` exits 1 once, even if the user has chosen a version meanwhile. A launch is not refused, as it is not after a conflict that a launcher has reported.

**Test.** `returns/conflict-of-killed-launcher-unheard`, `returns/launch-swallows-conflict`, `returns/conflict-of-absent-holder-unheard`, `returns/heard-conflict-is-told-again`.

**Found by.** An independent tester (a model).
