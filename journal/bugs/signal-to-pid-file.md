# A signal to the pid in a rank's pid file did not reach it

**Symptom.** The job's script ran `kill -USR1 $(cat pid)`. The rank got nothing, and the number could have been another process's.

**Cause.** A rank's pid in its namespace had nothing to do with its pid on the host.

**Fix.** [One space of pids for a node](../pids-of-a-node.md): the first process starts with one number for both.

**Cost.** Some forks at the launch.

**Test.** `apps/signal-to-pid-file`, `test_ranks_begin_with_the_pids_that_their_host_shows`.

**Found by.** An independent tester (a model).
