# Notes that could not be written, or were cleaned away, counted as no files

**Symptom.** With `TMPDIR` read-only, or after a site's cleaner had emptied `/tmp`, a drain exited 0 and left a written file
behind.

**Cause.** The notes were in the node's `/tmp`, and nothing checked that they were still there.

**Fix.** They are on a tmpfs that only the rank's mount namespace has ([more](notes-on-failing-tmpdir.md)).

**Cost.** As there.

**Test.** `process/tmpdir-turned-read-only`, `process/notes-cleaned-away`, `disks/notes-cleaned-from-tmp`.

**Found by.** The reviews of 0432b01.
