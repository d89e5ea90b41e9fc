# A failed job dropped a silent node's output without a word

**Symptom.** An agent was paused for 12 s. Its rank printed the diagnosis, and another called `MPI_Abort`. The launcher exited after 5 s, without that line.

**Cause.** The root waited only for nodes whose last report owed output, and named lost output only if the status was 0. A running rank may have written since any report.

**Fix.** One predicate says that a rank's output is missing: its host is out of touch and not finished, and it owed output or the rank still ran. A failed job waits for such a node for the brief timeout, and the launcher says so after 10 s. With any status it then names what may be missing.

A stop that the user has asked for does not wait, since Slurm kills the launcher 30 s after its SIGTERM. It also cuts such a wait short.

**Cost.** A job that fails beside a silent node ends up to a minute later.

**Test.** `control/failure-beside-paused-agent`, `TreeJobExit.AFailedJobWaitsBrieflyForASilentHostAndThenNamesItsOutput` and `AnOrderedStopNamesASilentHostsOutputWithoutWaiting`.

**Found by.** An independent tester (a model).
