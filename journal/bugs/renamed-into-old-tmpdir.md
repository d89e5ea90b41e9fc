# Another user could have an agent delete a directory of the owner's

**Symptom.** In a `TMPDIR` that a group may write, a member renamed the owner's private directory to `ferry-rank-0-0-0`. The next
agent removed it.

**Cause.** The clean-up after a loss of power went by name and owner alone.

**Fix.** It is skipped where another user may rename entries, and for a directory that another user could have moved there.

**Cost.** In such a place the scratch directories of a node that lost power stay.

**Test.** `security/renamed-into-old-tmpdir`.

**Found by.** The reviews of 0432b01.
