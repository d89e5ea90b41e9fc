# A staged file that an exited neighbour had removed was back after a drain

**Symptom.** A rank removed a staged file and exited. Its neighbour, which had not looked there yet, was drained, and then read the spare's copy.

**Cause.** Of an exited neighbour's notes, only those of [what was still there](exited-neighbours-marker.md) counted.

**Fix.** The files that it has found and removed count as looked up by the rank that moves. So a destination that has one is refused with `local-files`.

**Cost.** One more listing of each exited neighbour's notes.

**Test.** `process/exited-neighbour-removed`.

**Found by.** A tester of the core promises.
