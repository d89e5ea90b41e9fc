# A cache in a directory of root's kept all later output from coming home

**Symptom.** A moved rank imported a module from a directory that the user may only read. The job ended with 125, and `ferry recover` failed too.

**Cause.** The copy is the user's own, so Python could write `__pycache__` in it. At home that step failed, and the first failure ended the return.

**Fix.** A change that the user may not make at home stays in the copy, which is kept, and ferry says so. A step that fails bars only those on its names. To take the right to write from the copy was considered and not built: its mode would show 555, and a rank's `cp -r` of a template would give a directory that it cannot write.

**Cost.** The copy is kept until the user drops it. A moved rank can still write there.

**Test.** `home/cache-in-read-only-directory`; `Home.AStepThatFailsBarsOnlyItsDependants`.

**Found by.** An independent tester (a model).
