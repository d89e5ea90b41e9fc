# Data that a rank read during the pre-copy was missing after the move

**Symptom.** A slow read from a FUSE mount with `direct_io` was under way in the pre-copy. The moved rank had the old 64 KiB, and the job exited 0.

**Cause.** The read pinned its pages before they were protected, and the server filled them without a fault. The freeze did not read pages that were still protected,
unless `/proc/PID/io` or `VmPin` showed a reason for doubt. Empty reads of a pipe hid the real one in those counters.

**Fix.** The freeze digests every page that went ahead. The kernel shows no pin, and its counters miss asynchronous I/O, `ioctl` and other processes' writes,
so tracking is never proof. It still guides the closing rounds and the snapshot, whose results are compared in the freeze.

**Cost.** An idle rank of 1.6 GB, moved five times by pre-copy within one busy machine of 32 cores, froze for 0.11 to 0.18 s, and before for 0.04 to 0.07 s.
The bytes that are sent are the same. A move by replay already digested all pages.

**Since then** [the tracking is exact](../exact-tracking.md) where the kernel allows it. A stop of the rank waits for such a read, and a fork reveals other pins.

**Test.** `memory/direct-read-in-pre-copy`.

**Found by.** The reviews of 0432b01.
