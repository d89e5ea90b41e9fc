# A working directory named like a removed one was replaced by an empty one

**Symptom.** A rank that worked in `run (deleted)` found nothing there after a drain, and the job ended.

**Cause.** [The move of removed directories](removed-working-directory.md) trusted the suffix that `/proc` gives them.

**Fix.** If that name leads anywhere, the drain is refused.

**Cost.** Such a rank cannot move, as in 0.2.0.

**Test.** `process/working-directory-named-deleted`.

**Found by.** An independent tester (a model).
