# A stopped `recvmsg` gave credentials with pid 0

**Symptom.** A thread with `SO_PASSCRED` had half of the bytes that it awaited with `MSG_WAITALL` when it moved. The sender then closed, and the call named pid 0.

**Cause.** [The rest of the call](descriptor-within-awaited-bytes.md) uses the program's buffer for control messages. The kernel writes empty credentials there if a call gets no byte.

**Fix.** The trampoline's record keeps the credentials of the earlier bytes, and the trampoline puts them back after the call.

**Cost.** 24 bytes in each record.

**Test.** `state/stopped-recvmsg-loses-credentials`.

**Found by.** An independent tester (a model).
