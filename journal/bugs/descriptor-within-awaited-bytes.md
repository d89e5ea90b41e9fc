# A stopped `recvmsg` lost a descriptor

**Symptom.** A thread had half of the bytes that it awaited with `MSG_WAITALL` when a freeze came. A descriptor that came with the other half was lost.

**Cause.** The kernel overwrites `msg_controllen` as the call returns, so the rest of the call had no room for control messages.

**Fix.** The tracer reads the `msghdr` just before it interrupts the thread. The rest of the call gets that room, and the trampoline copies the length and the flags back.
If that look has missed the call, it [returns short](../stopped-calls.md#control-messages). To wait for the call's end instead would refuse programs that move today.

**Cost.** One more read in `/proc` for each thread in each stop.

**Test.** `state/descriptor-within-awaited-bytes`, `state/running-recvmsg-loses-descriptor` and `state/stopped-recvmmsg-loses-descriptor`.

**Found by.** An independent tester (a model).
