# A rank moves away from a stuck process that has mapped its file and touched no page

**Symptom.** The process had closed the file, and stored through its mapping after the drain. The rank did not see the store, and the job ended with 0.

**Cause.** [The check](stuck-stranger-bars-drain.md) counts entries of page tables, and such a mapping has none. By reading, the same holds after reclaim or `fork`.

**Fix.** None; the bug is open, and these ways were only reasoned about. A write lease proves that nobody else has the file open or mapped. But it must be set on the rank's own open file, where it would outlast an agent that died, and it fails if the rank has opened the file twice. Refusing for every file in reach lets any stuck process bar a drain.

**Cost.** None.

**Test.** `process/stuck-stranger-maps-untouched-page` is expected to fail.

**Found by.** An independent tester (a model).
