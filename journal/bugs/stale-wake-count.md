# A failed setsockopt left a move waiting for good

**Symptom.** With one `setsockopt` of the destination made to fail, `ferry move` had not ended after 180 s.

**Cause.** A stream tells the kernel for how many bytes it waits, and ignored an error. The count of an earlier, larger record then stayed in force. That is from reading: it needs a record that arrives in parts, and ten more tries did not hang.

**Fix.** The error ends the stream, and so aborts the move.

**Cost.** None.

**Test.** `Records.AReaderThatCannotSayWhenToWakeDoesNotWait`, and the failing calls of `make matrix`.

**Found by.** The failing calls of `make matrix`.
