# After SIGTERM an agent exited although its drain had failed

**Symptom.** Its node had the only copy of an exited rank's result. The exit let the shutdown go on.

**Cause.** An agent without ranks or moves exits 3 s after SIGTERM, and the exited rank is handed over before its files are judged.

**Fix.** The agent also stays while the job's files are being synced, or need the node.

**Cost.** Such an agent ends only with the job, or by SIGKILL.

**Test.** `control/sigterm-with-exited-files`.

**Found by.** A tester of the operator's tools.
