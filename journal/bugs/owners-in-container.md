# In a container every other user was trusted

**Symptom.** A move put private files into another user's directory.

**Cause.** Root and all others have the overflow id there, and an owner of any path was trusted with all.

**Fix.** Owners are compared path by path.

**Cost.** A move is refused if another user owns a path only at the destination. The manifest has changed.

**Test.** `security/owners-in-container`.

**Found by.** The reviews of 0432b01.
