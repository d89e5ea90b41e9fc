# Ranks inherited a TMPDIR that did not exist

**Symptom.** A site's login profile set `TMPDIR` and did not make it. `mktemp` failed in the ranks. Under `mpirun` it worked, since Open MPI's daemon makes that directory.

**Cause.** Since f157d7b0 the agent passed the variable on without a look at the directory.

**Fix.** The agent looks each time until it has once found the directory writable. Until then ranks get no `TMPDIR` from it. It does not make the directory, which could lie under a bare mount point.

**Cost.** Those ranks use `/tmp`.

**Test.** `returns/missing-tmpdir-of-login`.

**Found by.** An independent tester (a model).
