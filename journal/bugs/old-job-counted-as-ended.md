# A running job of an earlier release counted as ended

**Symptom.** After an upgrade `ferry run` was refused on its first node, and the advised `ferry recover --gone` removed its records.

**Cause.** Its agents refuse the new release's calls, which was taken for no answer.

**Fix.** Such a refusal counts as a running job, if the contact file is another release's.

**Cost.** An ended job on standing agents of the old release counts as running until they are restarted or its contact file is removed.

**Test.** `returns/old-job-counts-as-ended`, with `OLD_FERRY`.

**Found by.** An independent tester (a model).
