# ferry killed a checkpoint before Slurm would have

**Symptom.** At a site with `KillWait=90`, ranks were killed 30 s after Slurm's SIGTERM, in their checkpoint.

**Cause.** The agents assumed Slurm's default.

**Fix.** An agent whose ranks still run 10 s after the signal asks Slurm for `KillWait`, and waits that long. It cannot leave the SIGKILL to Slurm, since none follows `scancel --signal`.

**Cost.** One `scontrol show config` from each such node. If that gives no answer in 20 s, or a container lacks the command, the limit stays at 30 s.

**Test.** `control/checkpoint-within-long-kill-wait`.

**Found by.** An independent tester (a model).
