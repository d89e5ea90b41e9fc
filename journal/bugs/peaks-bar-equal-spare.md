# An empty spare was refused for peaks that its equal had held

**Symptom.** Rank 0 had used 600 MiB before the other ranks had their state. Later the three used 450 MiB of their node's 800. A drain onto an
empty spare with 800 MiB exited 1, and the refusal named no cure. The same happened if each rank had once mapped and read one input file.

**Cause.** [Booking the peaks](booking-ignores-peak-memory.md) adds them up, although they need not come at one time, and `VmHWM` counts pages
of files. The check of present sizes also subtracted the peaks of earlier bookings.

**Fix.** An order notes how much room its ranks have at the source. A destination that is empty and has as much, to within 1/64, takes the ranks
of that order at their present sizes, for as long as it has no others. Their peaks still travel, and still rule out twins.

**Cost.** `Prepare` has changed. The tolerance [can cost the job](peak-on-slightly-smaller-spare.md). A smaller or
occupied destination, or a second order onto the same one, is still judged by the sum of the peaks.

**Test.** `memory/first-peak-bars-equal-spare`, `memory/mapped-file-bars-equal-spare`, and for the other side `memory/peaks-bar-smaller-spare`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
