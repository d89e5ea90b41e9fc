# `ferry drain --no-wait` took three minutes

**Symptom.** A spare was cut off while the job ended. The command reached it afterwards, and waited 180 s.

**Cause.** The agent answers once the root knows of the cordon, or after a second. It looked at the clock only when the root replied.

**Fix.** A timer ends the wait.

**Cost.** None.

**Test.** `control/no-wait-drain-after-missed-end`.

**Found by.** The audit.
