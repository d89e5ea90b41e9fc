# After `ulimit -c 0` a core could hold a key in its registers

**Symptom.** An agent that crashed [under a hard limit of 0](core-under-hard-limit.md) was still dumpable.

**Cause.** It must be dumpable while it runs, for `ferry drain --here`.

**Fix.** Under that limit a handler for the signals of a crash turns dumping off, and raises the signal again.

**Still open.** The handler does not run after a stack overflow, or for a fault in a thread that blocks signals. SIGQUIT has none.

**Cost.** None.

**Test.** `security/registers-in-core`.

**Found by.** Not recorded. The manual stated it as a limit.
