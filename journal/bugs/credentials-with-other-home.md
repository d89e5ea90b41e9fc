# Credentials travelled if the job had another `HOME`

**Symptom.** With `-x HOME=...`, `~/.ssh` and `~/.aws` were copied to the spare.

**Cause.** Credentials were looked for only below the job's `HOME`.

**Fix.** Those below the agent's `HOME` stay too. ferry does not ask the password database, since a drain must not depend on a name server. So a script that exports another `HOME` to the agents as well is not covered.

**Cost.** None.

**Test.** `home/credentials-with-other-home`.

**Found by.** An independent tester (a model).
