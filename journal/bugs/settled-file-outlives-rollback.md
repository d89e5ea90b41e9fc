# An earlier job's restart file kept its name after a rollback

**Symptom.** The later of two jobs had gone back by `mv restart.old restart`. After `ferry recover --gone`, the earlier job's file had the name.

**Cause.** Since 59576fa1 the note of what the earlier job had settled made times of modification decide alone.

**Fix.** The note counts only where the later job's file is the newer. Otherwise the older rules decide.

**Cost.** None.

**Test.** `returns/settled-file-outlives-rollback`.

**Found by.** An independent tester (a model).
