# The only copy went to a node that was about to go

**Symptom.** A job ended with 0 and its result was lost with its first node, if that node's agent had left upon SIGTERM, another job's roll held it, or a roll held its successor.

**Cause.** The holder looked only for the holds of a health command and of the job's own roll, and looked them up under the name of the machine that the files had left.

**Fix.** The holds of another job's roll and, outside Slurm, of SIGTERM count too, also for the machines that the node has replaced. That alone failed in 3 of 6 runs, presumably since a new hold had not reached the holder. So the first node's own receipt tells of a roll too.

**Cost.** More jobs leave a copy for `ferry recover --drop-copies`. A deadline is still known only to the node's own agent, so it is lost if that agent is killed, or is ended under Slurm. The ledger would need a field for it.

**Test.** `returns/deadline-node-without-agent`, `returns/job-ends-during-other-jobs-roll`, `returns/job-ends-during-roll-of-successor`.

**Found by.** An independent tester (a model).

**Since then.** The [seal](../seals.md) has the boot in which the node had a deadline, so a new agent knows it (`returns/deadline-node-loses-its-agent`). A field in the ledger would have ended with the job.
A disk that was full or had failed took no seal. The node then leaves one in `/dev/shm`, which lasts as long as the boot for which it speaks (`returns/deadline-node-takes-no-seal`).
