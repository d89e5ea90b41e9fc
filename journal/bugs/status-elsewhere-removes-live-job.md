# `ferry status` on another host removed a live job's contact file

**Symptom.** The job had one host. Another that shared `FERRY_HOME` said that it was not running.

**Cause.** The command believed a refusal from its own 127.0.0.1.

**Fix.** The file of a job with only loopback addresses names the host, its boot and the network namespace. A refusal counts only there.

**Cost.** The file of a job that was killed together with its network namespace must be removed by hand, or waits for a reboot.

**Test.** `operator/status-elsewhere-removes-live-job`.

**Found by.** An independent tester (a model).
