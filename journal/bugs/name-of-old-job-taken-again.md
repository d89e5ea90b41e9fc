# The name of a running job of 0.2.0 can be taken again

**Symptom.** After an upgrade, `ferry run --job NAME` starts a second job, and says that no node answers for the first.

**Cause.** Agents of another release refuse the call, which counted as silence.

**Fix.** That refusal counts as an answer.

**Cost.** None.

**Test.** `returns/name-of-old-job-taken-again`, which needs `OLD_FERRY`.

**Found by.** An independent tester (a model).
