# Under Slurm, the reboot of a drained node killed the job

**Symptom.** With `--no-kill`, a node that had been drained lost power and booted within `SlurmdTimeout`. srun said "Aborting, io error and missing step", and all agents were killed. So did a reset of one connection, and a loss of power under Slurm's TCP keepalive.

**Cause.** All agents are tasks of one step. srun kills its whole step at any error on its connection to one node, whatever its options say. The tests had left dead nodes silent, or set them DOWN first.

**Fix.** Once the agents have the job, ferry ends srun and the child that would cancel the step. The step runs on without them, as agents do after ssh has ended. A node that returns is treated alike.
After the job the launcher asks `squeue` until the step has gone, and cancels it after 5 s. Only Slurm 22.05 was tried.

| Other ways | Why not |
|---|---|
| `SLURM_PTY_PORT` in srun's environment | It excuses a reset, but by Slurm's source not a missing step |
| One step for each node | 512 sruns would count against the batch node's limit of memory. Not tried |
| A drained agent leaves the step | A spare may reboot too. Not tried |

**Cost.** What agents and slurmstepd write to standard error after the launch no longer reaches the launcher; agents still log to their files. The step ends some seconds later, since each slurmstepd first tries to reach srun:
`ferry run /bin/true` took 3.4 s on a busy machine. With a small `SrunPortRange`, a later srun can get the first one's port, and then prints errors that are not its own; it survived each time.

**Test.** `control/drained-node-reboots`, `control/srun-aborts-for-drained-node`.

**Found by.** A tester of the operator's tools.
