# Under Slurm, `ferry run` never exited after a drained node had rebooted

**Symptom.** A drained node rebooted and stayed in the allocation. The job ended under `ferry attach`, and the script's `ferry run` kept the allocation until its time limit.
So did a launcher whose last agent had been killed.

**Cause.** The rebooted node never reports that its part of the step has ended, and [srun is gone](srun-aborts-for-drained-node.md). So `squeue` lists the step for as long as the
allocation lasts, even after `scancel`. The launcher took a step that was listed for one with agents.

**Fix.** A listed step no longer counts if Slurm shows that a node of the job has booted since the allocation began, and the job is otherwise known to be over. For the launcher,
every node must refuse its call. For a launcher that has stepped down, no agent may answer, and the contact file must be gone. Refusals alone are not enough, since a firewall can send them.

Two cases stay open, because there this rule would kill healthy jobs. If the last agent loses power, its silence cannot be told from a cut. And a later job cannot tell such a step from that
of a running job with another `FERRY_HOME`, so it hands no node back, and says why.

**Cost.** A launcher that is out of touch calls the nodes every 5 s. After a reboot, a firewall that refuses its calls to every node, but not to Slurm's controller, ends it.

**Test.** `control/batch-job-after-reboot` and `control/launcher-after-reboot`. `control/last-agent-lost-after-reboot` and `control/hand-back-after-reboot` are expected to fail.

**Found by.** A tester of the operator's commands.
