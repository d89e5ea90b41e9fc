# Under `proctrack/pgid`, ranks run on in a suspended job

**Symptom.** After `scontrol suspend`, a rank made 80 steps in 4 s, as before it. Under `srun` it made none, and so it did under ferry with `proctrack/cgroup` or `proctrack/linuxproc`.
The result is right, but the ranks take the CPUs of the job that has preempted them. Release 0.3.0 does the same.

**Cause.** Slurm stops the process group of its task, which is the agent. Each rank has a group of its own.

**Fix.** Slurm sends SIGTSTP shortly before SIGSTOP. The agent passes that to its ranks, and then the SIGCONT that follows. Neither gets a number, since Slurm suspends each allocation by itself.

**Cost.** A rank that catches or ignores SIGTSTP still runs on. To send SIGSTOP in its place would be wrong for `scancel --signal=TSTP`, which looks the same to the agent.

**Test.** `control/ranks-run-on-in-suspension-under-pgid`.

**Found by.** An independent tester (a model).
