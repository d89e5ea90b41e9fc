# A disk that hung stopped a job that had no launcher

**Symptom.** The program used no disk. When the disk of /tmp hung, the node's agent fell silent, and the job stopped with 125.

**Cause.** Output that waited for a launcher was in a file in `$TMPDIR`, which the agent's event loop wrote and read.

**Fix.** The spool is in memory. The agent often shares the ranks' memory limit, so a node's spools stop growing at 64 MiB, or at
1/32 of the memory that is free, and the ranks then wait. A move books memory for the output that it brings, and a node refuses an
arrival beyond 256 MiB.

**Cost.** A job without a launcher waits sooner: after 64 MiB on a node at most, where each stream had 256 MiB. A rank that later
grows to within 3% of its limit has that much less room.

**Test.** `disks/spool-on-hung-disk` and `memory/spool-within-memory-limit`.

**Found by.** The reviews of 0432b01.
