# A temporary file could not be renamed into place, with no move

**Symptom.** With no `TMPDIR` set, `os.replace` of a file from `tempfile` into `/tmp/run` failed with `EXDEV`, and the job died.

**Cause.** The `TMPDIR` that ferry made was a mount of its own.

**Fix.** ferry [makes no `TMPDIR`](../no-tmpdir.md).

**Cost.** See that entry.

**Test.** `home/temporary-file-renamed-into-place`.

**Found by.** An independent tester (a model).
