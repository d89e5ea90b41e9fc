# A path from `mktemp` led nowhere outside its rank

**Symptom.** With no `TMPDIR` set, a rank linked its result to a path from `mktemp`. The job exited 0, and the link dangled.

**Cause.** That path existed only in the rank's mount namespace.

**Fix.** ferry [makes no `TMPDIR`](../no-tmpdir.md).

**Cost.** See that entry.

**Test.** `test_a_path_from_mktemp_leads_to_the_file_after_the_job`.

**Found by.** An independent tester (a model).
