# Ranks inherited a TMPDIR that did not exist

**Symptom.** A site's login profile set `TMPDIR` and did not make it. `mktemp` failed in the ranks. Under `mpirun` it worked, since Open MPI's daemon makes that directory.

**Cause.** Since f157d7b0 the agent passed the variable on without a look at the directory.

**Fix.** An agent that has started without that directory makes it when a rank starts, as that daemon does.
At first it only left the variable out. A wrapper's `mkdir -p "$TMPDIR"; cd "$TMPDIR"` then stayed in the shared directory (`returns/wrapper-makes-tmpdir-of-login`).

**Cost.** None. Two earlier forms had one. Made at the agent's start, it lay under a disk that was mounted later (`returns/tmpdir-made-under-late-mount`). Made at its first use, it had a spare's event loop ask a disk in a move (`test_the_event_loop_touches_no_file_when_it_is_asked_who_writes_one`).

**Test.** `returns/missing-tmpdir-of-login`.

**Found by.** An independent tester (a model).
