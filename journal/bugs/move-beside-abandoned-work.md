# A move could begin beside the end of abandoned work

**Symptom.** In 2 of 8 loaded runs ThreadSanitizer reported a race in an agent: a new move wrote the rank's accepted losses, which the worker of an earlier move had read. No job was seen to suffer.

**Cause.** A move waits until the abandoned work of the rank's last move has ended. It asked `weak_ptr::expired()`, which orders no accesses to memory, and is true before the work's state has been destroyed.

**Fix.** `Lifetime` sets an atomic flag after the state's last member is gone, and the next move waits for that.

**Cost.** None.

**Test.** `Lifetime.EndsAfterTheCleanUpOnAnotherThread`, and the jobs of `make sanitize`.

**Found by.** ThreadSanitizer, in `make sanitize` under load.
