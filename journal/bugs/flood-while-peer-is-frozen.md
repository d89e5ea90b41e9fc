# A rank that waited for a frozen rank filled with other ranks' messages

**Symptom.** A consumer grew by about 1 GB while one of its two producers was frozen for 4 s.

**Cause.** As in [streams-to-one-rank](streams-to-one-rank.md): any wait gave credit to all senders.

**Fix.** The bound on unexpected messages never rises while a rank is frozen. A rank knows that of a peer from its marker. It may also wait for a
frozen rank through others, so while it withholds credit it asks the root, through its agent, every 250 ms.

**Cost.** Two messages between rank and agent, and a field in the root's answer. A program that must pass over more than 32 MiB waits for the end of any
freeze in the job. The root hears of a freeze with the heartbeats, so the bound may rise a few times before.

**Test.** `mpi/flood-while-peer-is-frozen`, `mpi/flood-behind-distant-freeze`.

**Found by.** The reviews of 0432b01.
