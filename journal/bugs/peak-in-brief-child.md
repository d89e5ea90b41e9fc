# The peak of a helper that lasted under a second got the job killed after a drain

**Symptom.** As in [peak-in-child](peak-in-child.md), but the agent's samples never saw the helper.

**Cause.** The kernel's mark goes with the process. Its parent's `getrusage` has it, but mixed with the size of the fork before its `exec`.

**Fix.** As a program of 16 MiB or more exits, the preloaded library leaves a note of its own mark. The agent adds that to the processes that ran beside it.

Other children get [a note from their parent](peak-in-brief-fork.md). At first, brief helpers that ran at once counted as the largest of them, and the job was killed after a drain. So a program's note has its start and its end,
and the agent adds up those that overlap and have the same parent.

The first attempt (f54a5b94) added up all that overlapped. An independent tester (a model) showed that four nested helpers of 120 MiB then counted as 492 MiB and barred a drain, since a parent always outlasts its child.
It was narrowed and not undone, because a killed job is worse than a refusal. A note does not say when its peak was, so two errors remain: siblings count too much if their peaks came at different times,
and brief helpers of different parents count as the largest of them.

**Cost.** One read in `/proc` at each program's exit, and a listing of a small directory with each sample.

**Test.** `memory/peak-in-brief-child`, `memory/peak-of-several-brief-children` and `memory/peaks-of-nested-helpers-add-up`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.

**Since then.** [A bound from the kernel's counters](../booking-memory.md) has replaced the samples and the notes.
