# Second allocations ended at the job's old time limit

**Symptom.** After the time limit was extended, a node was requested again only until the old one. Slurm would then have killed its ranks.

**Cause.** The watch read the limit once, and asked for no warning.

**Fix.** It reads the limit before each request, and adds `--signal=B:TERM@120`, which drains the node in time.

**Cost.** A node in a second allocation is drained two minutes before its limit, and none is requested in the job's last two minutes.

**Test.** `control/second-allocation-keeps-old-limit`.

**Found by.** The reviews of 0432b01.
