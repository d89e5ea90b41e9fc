# A stopped `recvmsg` loses its sender's credentials

**Symptom.** A thread with `SO_PASSCRED` had half of the bytes that it awaited with `MSG_WAITALL` when it moved. The sender then closed, and the call named pid 0 and user 0.

**Cause.** The kernel gives no credentials with the bytes of an interrupted call. [The rest of the call](descriptor-within-awaited-bytes.md) got no byte, and for that the kernel writes zeros.

**Fix.** A rest that gets no byte reports no control message, so the call no longer names root as the sender.

That call still had no credentials. 162e74f9 kept those of the earlier bytes and put them back after the rest. It changed nothing, since there are none to keep.
`SO_PEERCRED` names who made the connection, who need not be the sender. To give the rest no room for control messages would lose descriptors too.
So ferry [does not stop a thread in such a call](../stopped-calls.md#control-messages).

**Cost.** A rank cannot move while a thread waits in one, even if no byte has come.

**Test.** `state/stopped-recvmsg-names-no-false-sender` and `state/stopped-recvmsg-loses-credentials`.

**Found by.** An independent tester (a model).
