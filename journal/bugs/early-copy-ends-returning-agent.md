# An early copy ended the agent of a returning node

**Symptom.** `ferry undrain` of a rebooted first node exited 1 in 12 of 60 returns, while a moved rank wrote a log.

**Cause.** An agent without a job took any caller with files for the one that it had been started for, and left after it.

**Fix.** A caller with early copies does not count.

**Cost.** None.

**Tests.** `files/early-copy-ends-returning-agent`.

**Found by.** An independent tester (a model).
