# Events that concerned no node closed every node

**Symptom.** With a health command, three things drained all nodes at once: a minute's outage of the working directory's server, a
minute's suspension of the job, and `scancel --signal=USR1`.

**Cause.** The command's minute included ferry's own `cd` and was measured by the clock, and the signal killed its shell.

**Fix.** The minute begins after the `cd` and is counted in ticks. The shell ignores SIGHUP, SIGUSR1 and SIGUSR2.

**Cost.** While a node cannot enter the working directory, its health command does not run.

**Test.** `control/health-command-in-file-server-outage`, `control/health-command-in-suspended-job`,
`control/health-command-gets-job-signal`.

**Found by.** The reviews of 0432b01.
