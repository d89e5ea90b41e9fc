# Output went to a second allocation while Slurm's controller was down

**Symptom.** A first node had been handed back and had returned in a second allocation. With slurmctld down at the job's end, its output stayed there, beyond the script's reach. The status was 0.

**Cause.** A failed `squeue` was read as "no node is outside the allocation".

**Fix.** Without an answer, the launcher takes the nodes whose agents have reported another allocation for outside.

**Cost.** None. Waiting for the controller was not chosen, since it would hold up every drained job for as long as an outage lasts.

**Test.** `sites/controller-down-at-the-end`.

**Found by.** An independent tester (a model).
