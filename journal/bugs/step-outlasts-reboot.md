# Under Slurm, `ferry run` never exited after a drained node had rebooted

**Symptom.** A drained node rebooted and stayed in the allocation. The job ended under `ferry attach`, and the script's `ferry run` kept the allocation until its time limit.
So did a launcher whose last agent had been killed.

**Cause.** The rebooted node never reports that its part of the step has ended, and [srun is gone](srun-aborts-for-drained-node.md). So `squeue` lists the step for as long as the
allocation lasts, even after `scancel`. The launcher took a step that was listed for one with agents.

**Fix.** For a launcher that has stepped down, a listed step no longer counts if Slurm shows that a node of the job has booted since the allocation began, no agent answers, and the contact file is gone.

The same rule was tried for a launcher that still prints the output, with a refusal from every node as the sign. A firewall can send those, and a tester of the fix ended a healthy job so.
That is worse than waiting for a dead one, so that part was undone.
That launcher now asks Slurm which of the job's nodes are still allocated, and runs a step there that lists their listening ports. It ends only if each of them answers without the agent's port. A firewall can only make that step fail.

**Still open.** A later job cannot tell such a step from that
of a running job with another `FERRY_HOME`, so it hands no node back unless [the launcher has noted the step's end](hand-back-after-reboot.md).

**Cost.** After a reboot, a launcher that is out of touch runs such steps at growing intervals. It still waits while another allocation of the user has one of the job's nodes.

**Test.** `control/batch-job-after-reboot`, `control/firewall-after-reboot`, `control/launcher-after-reboot`, `control/last-agent-lost-after-reboot`.

**Found by.** A tester of the operator's commands.
