# A drain of many ranks on a full node got the agent or a rank killed

**Symptom.** 32 ranks of 30 MiB left 64 MiB of their node's limit free. A default drain took the rest, and the kernel killed the agent.

**Cause.** The source reserved memory for its streams and for the digests of pages, but nothing for what each rank costs whatever its size. It also measured only after all ranks had been inspected, which had taken 22 MiB by then.
Much of that was one member of a process's image, its CPU times, with room for a thousand threads. It had 112 KiB, and each copy of an image on a stack or the heap had one. A thread's stack had 240 to 760 KiB in use.

**Fix.** An image keeps only the entries that are in use. The source measures first, and reserves 1 MiB for each rank before it inspects that rank. Ranks that do not fit wait until the others have left, and the destination books the same amount.
If none can leave first, the drain fails with a message that has both figures. Before a deadline it goes ahead all the same, since ranks that stay are lost for certain.

These are single drains of the 32 ranks, by the default method and by a plain copy. No process was killed in any.

| MiB free | Result |
|---|---|
| 10, 24 | Refused |
| 40, 54, 64 | Moved, mostly in two or three turns |
| 100 | Moved, in one or two turns |

**Cost.** A group that must move at once needs 1 MiB more for each rank, at both ends. The figure is measured for ordinary ranks. One with thousands of threads or tens of thousands of mappings takes more, which is not reserved.

**Tests.** `core/many-ranks-on-full-node-die-in-drain` and `Drain.RisksTheMemoryOfItsSourceOnlyBeforeADeadline`.

**Found by.** An independent tester (a model).
