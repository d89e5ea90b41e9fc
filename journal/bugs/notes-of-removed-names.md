# A rank that has made and removed 65,000 names in /tmp can never move

**Symptom.** A rank used a file with a new name in `/var/tmp` in each step. After 70,000 steps every drain was refused, because
its notes had overflowed. `mkstemp` is not affected.

**Cause.** In a directory that others use too, each name that the rank has looked up has a note, and each that it has removed
has a second.

**Fix.** None yet. Without these notes, nobody would check that the destination lacks those names.

**Test.** `process/notes-of-removed-names`, which is expected to fail.
