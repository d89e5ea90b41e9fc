# A stall of the file server in the commit ended the job

**Symptom.** A rank held `flock` on an NFS file, and the server stood still from the vote until after the node timeout. The job stopped with 125, although both nodes were up.

**Cause.** Three clocks ran while the lock calls waited for the server. The destination gave the release one node timeout, `await_lock` gave it
120 s, and the root counted the rank as missing from the source's handover on.

**Fix.** The destination stops the job only if the source has not released its locks and has been silent for a node timeout. The source keeps its
heartbeat until its unlock has returned. The limit of 120 s is gone, and the root counts a rank as present while its destination reports the commit.

**Cost.** A drain that waits longer than the node timeout exits 1, though the rank arrives later.

**Test.** `tests/lab/test_nfs_stalls.py -k lock`, and `MoveDestination.WaitsForLocksWhileItsSourceLivesOrHasReleasedThem`.

**Found by.** The reviews of 0432b01.
