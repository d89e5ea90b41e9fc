# `pthread_cancel` skipped the destructors of a thread that had slept through a move

**Symptom.** The thread's `ofstream` was never flushed. A `--dry-run` was enough.

**Cause.** A wait with a timeout goes on on a trampoline. That was in the stub, where the unwinder finds no rules and ends the thread at once.

**Fix.** The preloaded library has a copy of the trampoline with unwind rules. The stub's serves only processes without the library.

**Cost.** None measured.

**Test.** `process/cancel-after-move`.

**Found by.** The reviews of 0432b01.
