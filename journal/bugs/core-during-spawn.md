# A crash during a spawn dumped the key

**Symptom.** Found by reading. While an agent or a launcher started a program, a crash in any of its threads wrote a core with the keys. A
start that hung on a file server kept that so.

**Cause.** `posix_spawn` cannot give the child a limit, so the parent lifted its own core limit for the length of the call.

**Fix.** `spawn` starts the child with `clone`, as the C library does, and the child lifts only its own limit. It shares its parent's memory
until the `exec`, so until then a fatal signal ends it without a core.

**Cost.** None.

**Test.** `Spawn.NeverLiftsTheParentsCoreLimit`.

**Found by.** A developer, by reading.
