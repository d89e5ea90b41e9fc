# Ranks inherited a TMPDIR that did not exist

**Symptom.** A site's login profile set `TMPDIR` and did not make it. `mktemp` failed in the ranks. Under `mpirun` it worked, since Open MPI's daemon makes that directory.

**Cause.** Since f157d7b0 the agent passed the variable on without a look at the directory.

**Fix.** The agent makes the directory, as that daemon does. Until it can write there, ranks get no `TMPDIR` from it.
At first it only left the variable out. A wrapper's `mkdir -p "$TMPDIR"; cd "$TMPDIR"` then stayed in the shared directory (`returns/wrapper-makes-tmpdir-of-login`).

**Cost.** The first job makes it. Made at the agent's start, it lay under a disk that was mounted later (`returns/tmpdir-made-under-late-mount`).

**Test.** `returns/missing-tmpdir-of-login`.

**Found by.** An independent tester (a model).
