# A node that was booting counted as gone

**Symptom.** A failing disk lost a restart file, and its node was up without an agent when the job ended. ferry removed the store and its record, and the next job read the old file.

**Cause.** Output from before the move keeps a store only for a silent node.

**Fix.** At first none. One attempt was undone twice: to treat a node that is up without an agent as a silent one.

- The first time (e5b52d27), an independent tester (a model) showed a worse bug. The spare's names stayed links into the store. A later job's write there then replaced the result on the healthy first node, with status 0 (`returns/spares-next-job-overwrites-result`). [That is fixed](later-job-overwrites-silent-nodes-result.md).
- The second time (1f53b2f2), both cases passed. But a store that stays bars its first node. So after a standing agent had only been restarted, the next job was refused on a sound disk (`returns/next-job-after-restarted-agent`).

To keep the store without the bar was considered and not built. The next job would still read the old file, and on a sound disk a later `ferry recover` would bring back files that later jobs have removed. A fix must tell the two disks apart: the first node would have to prove its disk at the drain, and pass that on with the store.

**Cost.** None.

**Test.** `returns/booting-node-counts-as-gone`.

**Found by.** An independent tester (a model).

**Since then.** Fixed. Such a node counts as silent, and the next launch reads its [seal](../seals.md). A sealed disk takes the job, and the store goes. Any other is barred until `ferry recover`.
