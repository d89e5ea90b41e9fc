# A timeout hid why a drain had waited

**Symptom.** A dry run that kept meeting a running static program sometimes gave "timed out" as its only reason.

**Cause.** A refusal that may pass is kept back until the next attempt ends. If the timeout cut that attempt short, its reason replaced the refusal.

**Fix.** The last refusal is reported in place of an attempt that the timeout has ended and that had got no further. If there was no refusal yet, the reason names the obstacle that the status shows.

**Cost.** None.

**Test.** `Drain.ATimeoutThatEndsARetryStillReportsTheLastRefusal`, `limits/status-names-running-static-program`.

**Found by.** That case, on a busy machine.
