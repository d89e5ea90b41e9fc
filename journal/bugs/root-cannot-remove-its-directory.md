# After a move, a job of root's cannot remove or rename its working directory

**Symptom.** A job worked in `/data/run` on the system disk. After a drain, `mv run done` and `rm -r $TMPDIR` failed with `EBUSY`.

**Cause.** For root the named directory itself is the root, and its copy is mounted on it.

**Fix.** None. The directory above would have to be the root, and would bring along whatever else it has. `--local-dir /data` does that.

**Cost.** None.

**Test.** `process/root-removes-its-working-directory`, which is expected to fail.

**Found by.** An independent tester (a model).
