# After a hand-back, a rank read the spare's part of the input

**Symptom.** A script staged a part of the input on each node in turn, under one name. After a hand-back, the second run's rank on the heir read the heir's part, with status 0.

**Cause.** Since 9111c8f6 an heir's file gave way only if it was not newer. The spare is staged last.

**Fix.** In the job's working and declared directories the heir's earlier file gives way whatever its time. Elsewhere a newer one keeps its name, since it may be another model's restart file. Both versions are always kept.

**Cost.** A field in a message. Input that is staged in turn outside those directories may be another model's, so the next launch on the heir is refused (`sites/heir-has-newer-input-elsewhere`).

**Test.** `sites/heir-keeps-later-staged-input`. The first fix missed a working directory behind a symbolic link (`sites/heir-keeps-input-behind-link`). The heir now follows that, and so waits if its file server stalls.

**Found by.** An independent tester (a model).
