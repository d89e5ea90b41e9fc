# A staged file that an exited neighbour had removed was back after a drain

**Symptom.** A rank removed a staged file and exited. Its neighbour, which had not looked there yet, was drained, and then read the spare's copy.

**Cause.** Of an exited neighbour's notes, only those of [what was still there](exited-neighbours-marker.md) counted.

**Fix.** The files that it has found and removed count as looked up by the rank that moves. So a destination that has one is refused with `local-files`.

**Still open.** Only the user's own regular files get such a note, so a removed link, directory or other user's file is missed. No fix was tried. These failed until the end below:
`process/exited-neighbour-removed-link`, `process/exited-neighbour-removed-directory`, `process/exited-neighbour-removed-others-file`.

**Cost.** One more listing of each exited neighbour's notes.

**Test.** `process/exited-neighbour-removed`.

**Ended.** The group sees only its own copy, which lacks what any of its ranks has removed: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of the core promises.
