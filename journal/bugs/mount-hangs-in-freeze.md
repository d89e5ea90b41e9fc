# A hung mount at either end froze the job, or the drain, for good

**Symptom.** A spare whose mount hung kept a drain in its prepare phase, and no other node was tried. A mount that began to hang
during the pre-copy left the rank frozen.

**Cause.** The event loop answered the move's heartbeat whatever the move's worker did, and no step before the vote had a
deadline.

**Fix.** Both ends do a move's work on a `net::FileWorker`, which gives it up when a thread has stayed in one system call for 20
s. The move then fails with that call's path ([journal](../hung-file-systems.md)).

**Cost.** A file system that takes more than 20 s for one call costs the move. Until the call returns, a destination takes no
other rank, and a source does not move that rank.

**Test.** `control/mount-hangs-in-freeze`, `control/source-mount-hangs-in-freeze`, `control/spare-with-hung-mount`,
`file_worker_test.cpp`,
`control/agent-exits-beside-hung-mount`, `test_fault_matrix_hangs.py`.

**Found by.** The reviews of 0432b01.
