# A rank moved away from a stuck process that has mapped its file and touched no page

**Symptom.** The process had closed the file, and stored through its mapping after the drain. The rank did not see the store, and the job ended with 0.

**Cause.** [The check](stuck-stranger-bars-drain.md) counts entries of page tables, and such a mapping has none. By reading, the same holds after reclaim or `fork`.

**Fix.** A mapping keeps its file open, and the kernel grants a lease only while nobody else has that open. So beside a stuck process the agent takes a lease on each of the rank's files, and gives it up with the next call.
A read lease through its own descriptor rules out writers. For a file that the rank writes it needs a write lease, through a duplicate of the rank's descriptor. If it gets none, the move is refused.

That had been rejected for fear of a lease that outlasts its agent. But the rank is stopped, and dies with its tracer. The lease's end clears the open file's signal, with which ferry marks nameless files, so that is put back.
To refuse for every file in reach would be simpler, and would let any stuck process bar a drain, on just the node that is failing.

**What is left.** A lease does not count the rank's own open file. If the rank has passed that to the stuck process over a socket, only a present page shows the mapping. No call tells how often an open file is held, and the process's own list is what cannot be read.
A second reader (a model) asked for a wider refusal. 7734840e never trusted the lease through the rank's descriptor. That barred the drain of a rank with an ordinary temporary file beside an unrelated stuck process (`process/stuck-stranger-near-files`), and 97d36f06 removed it.
That lease is now distrusted if the stuck process has a Unix socket other than its output, which its list of descriptors shows without the lock. One that has closed all its sockets too leaves no trace, and is a limit.

**Cost.** Only beside a stuck process: a written file is now refused if the job has it open twice, has it only mapped, or has it on overlayfs, where a mapping holds the file below. Beside one with a Unix socket, every file that the rank has open for writing is refused.

**Test.** `process/stuck-stranger-maps-untouched-page`, `process/stuck-stranger-has-ranks-descriptor`. `process/stuck-stranger-near-files` still moves.

**Found by.** An independent tester (a model).
