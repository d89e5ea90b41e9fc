# `ferry stop` waited for a killed launcher's log

**Symptom.** The launcher had been killed, and `ferry attach` ran on a host with another `$FERRY_HOME`. On the host of the launch, `ferry stop` failed after 60 s with all files at home.

**Cause.** The command took the killed launcher's log, which nobody updates, for that of the present one.

**Fix.** With the launcher on another host, a store in that log counts only if its holder logs into the same directory. The command has asked the holders themselves by then.

**Test.** `tools/stop-waits-for-killed-launchers-log`.

**Found by.** An independent tester (a model).
