# A job was killed for memory on a spare that was a little smaller

**Symptom.** A rank's peak just fitted on its node. The drain onto a spare with 28 MiB less succeeded, and the next peak ended the job.

**Cause.** An empty spare [counts as equal](peaks-bar-equal-spare.md) to within 1/64, whatever the peaks are.

**Fix.** The tolerance does not apply if one rank's peak, or the sum of all, fits the source and not the spare.
If the sum does not fit the source either, the peaks cannot have come at once, and nothing tells how near the job came to its limit. The tolerance then still applies.

**Cost.** Such a drain is refused, and names `--accept peak-memory`.

**Test.** `memory/peak-on-slightly-smaller-spare`.

**Found by.** An independent tester (a model).

**Since then.** [A bound from the kernel's counters](../booking-memory.md) has replaced the samples and the notes.
