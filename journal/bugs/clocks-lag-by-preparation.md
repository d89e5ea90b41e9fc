# A rank on another kernel waited, frozen, for as long as its preparation had taken

**Symptom.** On real machines, the drain of a starved node of 128 ranks was aborted in its copy: "its clocks would go back by 10 s".

**Cause.** The new process's clocks continued from readings that were taken at the rank's inspection. All time from then until that process was made was lost,
including the wait for the node's other inspections. No clock may go back, so the restore slept until they had caught up, and failed beyond 10 s. Stand-in nodes share a kernel and keep their offsets.

**Fix.** Each host counts how long it has held the manifest, on its own monotonic clock, and the destination adds both. Only the time on the network is lost.

**Cost.** One field in a message.

**Test.** `test_clocks.py`.

**Found by.** [The first run of full nodes](../cluster-runs.md).
