# Output vanished with status 0 when the reader of standard error had gone

**Symptom.** Lines of standard output were missing after the reader of standard error had closed its pipe.

**Cause.** On EPIPE the launcher acknowledged the whole batch and stopped the job with 141. That changed nothing if the ranks had
already succeeded.

**Fix.** A launcher that has dropped output never exits with 0.

**Cost.** None.

**Test.** `control/closed-stderr-drops-stdout`.

**Found by.** The reviews of 0432b01.
