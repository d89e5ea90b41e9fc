# Any drain killed a job that used 97% of its memory limit

**Symptom.** Four ranks of 500 MiB had 54 MiB to spare. The kernel killed one as soon as the copy began.

**Cause.** The agent shares its ranks' control group, and opened as many streams as were useful whatever was free. They took
100 MiB.

**Fix.** A move reserves two streams and its digests at each end, and takes more streams only if both ends have room. A node
that lacks room for all its moves sends its ranks in turns. If not even one move fits, or not all that must go together, it is
refused by name. A node whose ranks' peaks do not fit anyway counts only what is in use, since staying is no safer.

**Cost.** On a nearly full node the copy has fewer streams, and the job stalls once for each turn.

**Test.** `memory/copy-exceeds-memory-limit` and `memory/full-node-leaves-in-turns`.

**Found by.** The reviews of 0432b01.
