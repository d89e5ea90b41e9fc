# Other ranks' lines came inside that of a stopped rank 0

**Symptom.** Rank 0 was stopped in the middle of a line for over a second.

**Cause.** An unfinished line of rank 0 is shown after a second, since it may be a prompt. Only a move's freeze stopped that clock.

**Fix.** It also stands still while a signal or a debugger has stopped the rank. A rank that only computes in mid-line cannot be told from one that prompts, and `mpirun` shows such a part at once.

**Cost.** One read of `/proc` at each tick while a line is unfinished.

**Test.** `control/stopped-in-mid-line`.

**Found by.** A review of changed tests, by a model.
