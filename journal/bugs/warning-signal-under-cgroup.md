# Under Slurm's default, no rank got a warning signal

**Symptom.** With `proctrack/cgroup` or `proctrack/pgid`, no rank got `scancel --signal`, `--signal=USR1@90` or the SIGTERM of `scancel`. The ranks were killed without having saved their state.

**Cause.** Slurm signals only its tasks there, which are the agents. All tests used `proctrack/linuxproc`, which signals every process.

**Fix.** Agents count those signals, and [the root numbers them](../step-signals.md).

**Cost.** Each signal costs a report from each agent and one broadcast.

**Test.** `control/warning-signal-under-cgroup`, `control/warning-signal-under-pgid` and `control/sigterm-under-cgroup`.

**Found by.** An independent tester (a model).
