# `SO_PEERCRED` showed another process after a move

**Symptom.** The pid at the other end of a rank's own socket pair was 0.

**Cause.** The kernel records who makes a connection, and that was the destination's agent.

**Fix.** The source records the pid, and the same process of the rebuilt tree makes the pair, listens or connects.

A process that has ended is [started again](credentials-of-ended-peer.md) for that.

**Cost.** Two more batches of system calls for each connection; not measured. The image has a new field.

**Test.** `limits/credentials-of-unix-peer` and `limits/credentials-in-process-tree`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
