# A node that was booting counted as gone

**Symptom.** A failing disk lost a restart file, and its node was up without an agent when the job ended. ferry removed the store and its record, and the next job read the old file.

**Cause.** Output from before the move kept a store only for a silent node.

**Fix.** A node that is up without an agent is treated as a silent one.

The same change (e5b52d27) was undone once, since an independent tester (a model) showed a worse bug. The spare's names stayed links into the store. A later job's write there then replaced the result on the healthy first node, with status 0. [That is fixed](later-job-overwrites-silent-nodes-result.md): even a file that is still linked is not delivered once it has been overwritten.

**Cost.** The copy stays, and the node is refused to later jobs, until `ferry recover`.

**Test.** `returns/booting-node-counts-as-gone`, `returns/spares-next-job-overwrites-result`.

**Found by.** An independent tester (a model).
