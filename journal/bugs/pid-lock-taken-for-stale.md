# Pid lock files lost updates, with no move

**Symptom.** Two ranks of a node counted to 10 under `dotlockfile -p`, and got 5. A rank also broke a lock of the job's script. The status was 0.

**Cause.** Each rank has a pid namespace and the node's host name, so `kill(pid, 0)` said that a live owner was dead.

**Fix.** [One space of pids for a node](../pids-of-a-node.md): a `kill` that finds nobody is repeated outside the namespace.

**Cost.** One more sleeping process for each rank of root's. That entry lists who still cannot see the owner.

**Test.** `apps/pid-lock-taken-for-stale`, `apps/pid-lock-of-script-broken`, `test_pids.py`.

**Found by.** An independent tester (a model).

**Later.** `ps -p` and root's set-group-ID programs [now see the owner too](../pids-of-neighbours.md). So do [most static programs](../call-filter.md#more-programs).
