# Other jobs' peaks counted against a limit that they did not share

**Symptom.** Two jobs had limits on their own groups and on their steps, below one for the node. A drain was refused for too little memory, although there was enough.

**Cause.** Claims were matched by the outermost group, but counted against the least room of all outer groups.

**Fix.** A claim names up to three outer groups. Each limit counts only the claims under it.

**Cost.** Below the third, the old rule holds, which errs towards a refusal.

**Test.** `memory/peaks-under-job-and-step`.

**Found by.** A tester of recent fixes.
