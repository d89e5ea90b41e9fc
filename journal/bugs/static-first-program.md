# What a rank's static first program had written was not synced

**Symptom.** A static program wrote to a file server, and then became the MPI program. The server was silent during a drain, which said that the node may lose power.

**Cause.** Only the preloaded library noted the start of a static program, and the keeper starts the first one.

**Fix.** The keeper makes the same test, and the same note.

**Cost.** One more search of `PATH` as a rank starts. The drain of such a rank needs every mount to answer.

**Test.** `process/static-first-program-on-silent-server`.

**Found by.** The fixer of an earlier bug, by reading.
