# A node that was booting counted as gone

**Symptom.** A failing disk lost a restart file, and its node was up without an agent when the job ended. ferry removed the store and its record, and the next job read the old file.

**Cause.** Output from before the move kept a store only for a silent node.

**Fix.** None. This attempt (e5b52d27) was undone: A node that is up without an agent is treated as a silent one.

An independent tester (a model) showed a worse bug. The spare's names stayed links into the store. A later job's write there then replaced the result on the healthy first node, with status 0 (`returns/spares-next-job-overwrites-result`). A silent first node has that bug still. A settled file that differs from the inventory must first stop counting as the job's.

**Cost.** None now. Of the attempt: The copy stays until `ferry recover`.

**Test.** `returns/booting-node-counts-as-gone`. These cases are expected failures.

**Found by.** An independent tester (a model).
