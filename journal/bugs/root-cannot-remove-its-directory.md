# After a move, a job of root's cannot remove or rename its working directory

**Symptom.** A job worked in `/data/run` on the system disk. After a drain, `mv run done` and `rm -r $TMPDIR` failed with `EBUSY`.

**Cause.** For root the named directory itself is the root, and its copy is mounted on it.

**Fix.** [The highest directory of root's own above it](../roots-of-root.md) is the root. A top directory, and one in another user's or in the system's, is still its own root.

**Cost.** All else in that directory travels too.

**Test.** `process/root-removes-its-working-directory`, `returns/roots-job-carries-only-its-top-directory`.

**Found by.** An independent tester (a model).
