# A node that was booting counted as gone

**Symptom.** A failing disk lost a restart file, and its node was up without an agent when the job ended. ferry removed the store and its record, and the next job read the old file.

**Cause.** Output from before the move kept a store only for a silent node.

**Fix.** A node that is up without an agent is treated as a silent one.

**Cost.** The copy stays until `ferry recover`.

**Test.** `returns/booting-node-counts-as-gone`.

**Found by.** An independent tester (a model).
