# Another user's equal file stood for a rank's private one

**Symptom.** A moved rank made an empty file of mode 600, and another user made one of that name on the first node. The job ended with 0, and the name had that user's file of mode 666. The same happened if the rank replaced that user's file by an equal one.

**Cause.** Only the contents were compared.

**Fix.** Another user's file does not stand for one that the group has made or given new rights. Both are kept, unless the group has replaced that very file. Root's file still serves if its mode is no wider.

**Cost.** Such a job ends with 125.

**Test.** `returns/private-file-becomes-colleagues`, `returns/private-copy-stays-colleagues`.

**Found by.** An independent tester (a model).
