# Several guards have side effects

**Symptom.** The first lines of each test below describe one.

**Cause.** Each comes from an earlier fix:

- Decoys are renewed hourly, so one outlives a file that the ranks remove. A cleaner that then takes it makes the whole copy count as damaged.
- A waiting copy that has lost any file applies no removal, and its record is then closed.
- An entry that never travelled, or a line in an empty log, counts as a change to a directory that the group has renamed.
- Only tickets that the first node has are left out of a walk.
- A rank removes only its copy of a stop file, and only that store remembers to pass the original on again.
- A drain closes other jobs' spares before it knows whether it can succeed.

**Fix.** See the entries on [decoys](decoy-outlives-its-file.md), [removals](lost-file-cancels-removals.md), [archived directories](archived-directory-stays.md), [tickets](new-ticket-travels.md) and [stop files](taken-stop-file-stays.md).

**Test.** `late/cleaner-takes-only-a-decoy`, `late/decoy-bars-recover`, `late/lost-core-file-cancels-removals`, `late/archived-directory-with-staged-input`, `late/archived-directory-with-empty-log`, `late/new-ticket-travels`, `late/taken-stop-file-stops-next-job`, `late/second-jobs-stop-file-is-lost`, `late/refused-drain-closes-other-spare`.

**Found by.** An independent tester (a model).
