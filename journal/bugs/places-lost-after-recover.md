# The run after `ferry recover` put ranks on each other's files

**Symptom.** After a hand-back the job was killed, and the script ran `ferry recover --gone` and the model again. Two ranks read each other's restart files, with status 0.

**Cause.** Only the launcher noted which spare had got a gone node's files.

**Fix.** `ferry recover` notes it too, for the job's allocation. It adds to the note of the same or a later job, and replaces that of an earlier one.

**Cost.** None. The job's spares were first inferred from its stores, which mistook a first node that had taken another's ranks for one. They now come from the record of places (`sites/first-node-keeps-place-after-recover`).

**Test.** `sites/places-lost-after-recover`.

**Found by.** An independent tester (a model).
