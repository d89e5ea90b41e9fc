# `ferry recover --gone` exited 0 although no file had got its name

**Symptom.** Another job on the spare used one of the names, so the whole copy stayed in its store. The command said so, but exited 0.

**Cause.** A deferred copy left the verdict complete.

**Fix.** `ferry recover` exits 1 for it. The job keeps its own status, as before.

**Test.** `late/recover-gone-names-nothing`.

**Found by.** An independent tester (a model).
