# The only copy went to a node that was about to lose it

**Symptom.** A job ended with 0 while a roll was rebooting its first node, or after the agent of a reclaimed node had left. The output went there, and the copy was removed.

**Cause.** Only the first node's own agent could say that it was at risk, and a roll did not count.

**Fix.** The holder reads the holds of health commands and rolls from the job's ledger, and keeps its copy.

**Cost.** A job that ends during a roll leaves a copy until `ferry recover --drop-copies`. A deadline is not in the ledger, and the ledger ends with the job, so `ferry recover` of a killed job knows of no risk.

**Test.** `returns/reclaimed-node-without-agent`, `returns/job-ends-during-roll`.

**Found by.** An independent tester (a model).

**Since then.** `ferry recover` runs the job's health command on the first node, and reads a deadline from its [seal](../seals.md) (`returns/recover-to-reclaimed-node`).
