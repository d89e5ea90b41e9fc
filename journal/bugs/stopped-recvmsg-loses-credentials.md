# A stopped `recvmsg` loses its sender's credentials

**Symptom.** A thread with `SO_PASSCRED` had half of the bytes that it awaited with `MSG_WAITALL` when it moved. The sender then closed, and the call named pid 0 and user 0.

**Cause.** The kernel gives no credentials with the bytes of an interrupted call. [The rest of the call](descriptor-within-awaited-bytes.md) got no byte, and for that the kernel writes zeros.

**Fix.** A rest that gets no byte reports no control message, so the call no longer names root as the sender.

**Still open.** That call has no credentials, as in the last release. 162e74f9 kept those of the earlier bytes and put them back after the rest. It changed nothing, since there are none to keep.
`SO_PEERCRED` names who made the connection, who need not be the sender. To give the rest no room for control messages would lose descriptors too.

**Cost.** None.

**Test.** `state/stopped-recvmsg-names-no-false-sender`. `state/stopped-recvmsg-loses-credentials` is expected to fail.

**Found by.** An independent tester (a model).
