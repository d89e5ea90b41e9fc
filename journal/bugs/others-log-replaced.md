# Another user's open log was replaced by a rename

**Symptom.** Its later lines were lost, and its owner changed.

**Cause.** Only the owner may take a lease, and a refusal counted as no writer.

**Fix.** Another user's file is rewritten in place whenever the user may write it.

**Cost.** None.

**Test.** `home/others-log-open-at-home`.

**Found by.** An independent tester (a model).
