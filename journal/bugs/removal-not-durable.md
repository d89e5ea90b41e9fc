# A file that a rank had removed came back if its new node lost power

**Symptom.** A rank removed a staged file, and synced the directory. A drain succeeded. After a loss of power the new node's disk had the file again.

**Cause.** The destination removes its own copy, but synced only the directories that had got a new name.

**Fix.** Before the commit it also syncs those in which it has renamed an old copy or removed a directory. After a loss of power such a copy may be left under its hidden name.

**Cost.** An `fsync` in the freeze for each such directory.

**Test.** `process/removal-not-durable`.

**Found by.** A tester of the core promises.
