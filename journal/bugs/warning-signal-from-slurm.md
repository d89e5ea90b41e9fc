# Slurm's warning signals killed the agents

**Symptom.** With `--signal=XCPU@300` the agents died with their ranks. With TERM or INT they stopped the job, and cut a checkpoint short. Under
`srun` the program ended with 0.

**Cause.** Slurm signals every process of the step, and the agents ignored only SIGHUP, SIGUSR1 and SIGUSR2.

**Fix.** The agent, `ferry rejoin` and `ferry watch` ignore every such signal but those of faults. Under Slurm an agent ignores SIGINT too, and
SIGTERM to all agents no longer stops the job: the ranks have that signal themselves.
When Slurm ends a job, the launcher gets SIGTERM too and stops it; an agent that has had SIGTERM then leaves its ranks 30 s, as Slurm does by
default. The health command's shell ignores the usual warning signals.

**Cost.** Under Slurm, SIGTERM that reaches all agents and no rank leaves the job running on closed nodes.

**Test.** `security/warning-signal-from-slurm`, `security/warning-term-from-slurm`, `security/warning-int-from-slurm`,
`security/checkpoint-after-scancel`, `control/health-command-gets-warning-signal`.

**Found by.** The reviews of 0432b01.
