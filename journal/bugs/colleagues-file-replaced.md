# A moved rank's write replaced a colleague's file that the user may only read

**Symptom.** The colleague's only version was deleted at home.

**Cause.** The copy is the user's own, and the return replaced the file by a rename.

**Fix.** That change stays in the group's copy, which is kept, and ferry says so.

**Cost.** The moved rank's write still succeeds.

**Test.** `home/colleagues-file-overwritten`.

**Found by.** Generated sequences, written by an independent tester (a model).
