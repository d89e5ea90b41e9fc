# A launcher that was cut off lost a stop

**Symptom.** After SIGTERM it said that the job was stopped and removed the contact file, while the ranks ran on. Cut off from the root alone, it ignored SIGTERM for ever.

**Cause.** A launcher took its own ending for the job's. Only heartbeats to the root carried it, and each offer of another node started its timeouts anew.

**Fix.** Its probes carry the stop to any node. Unless a root confirms it, the launcher says that the job may go on, and keeps the contact file. Offers no longer prolong its wait once the job has ended.

**Cost.** A launcher that reaches no node exits within seconds, and the stop has to be repeated with `ferry stop`.

**Test.** `control/sigterm-to-cut-off-launcher`, `control/launcher-cut-from-root-only`.

**Found by.** An independent tester (a model).
