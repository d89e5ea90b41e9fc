# A drain succeeded, and the job was killed at the rank's next peak

**Symptom.** A rank used 110 MiB, and 610 MiB every few seconds. A node with another such rank and a limit of 900 MiB took it.

**Cause.** The destination booked the rank's present size against what was free at that instant.

**Fix.** `Prepare` carries the rank's peak, which travels on with it. The destination books that, beside the peaks of its own
ranks, and otherwise refuses; the drain then tries another node. `--accept peak-memory` is for a peak that does not come again.

**Cost.** Moves are refused that would have worked: if the peak was only at start-up, if the ranks' peaks never coincide, or if
the peak was a mapped file, which `VmHWM` does not tell apart. An empty node as large as the source [is exempt](peaks-bar-equal-spare.md).
`Prepare` and `Prepared` have changed.

**Test.** `memory/booking-ignores-peak-memory` and `memory/peak-travels-with-rank`.

**Found by.** The reviews of 0432b01.
