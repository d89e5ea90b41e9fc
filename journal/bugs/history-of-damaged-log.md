# `ferry history` aborted on a time that is out of range

**Symptom.** A lost decimal point in an event log gave status 134.

**Cause.** Only the JSON library's exceptions were caught, and fmt threw this one.

**Fix.** Every exception becomes the error for a damaged log.

**Cost.** None.

**Test.** `security/history-of-damaged-log`.

**Found by.** The reviews of 0432b01.
