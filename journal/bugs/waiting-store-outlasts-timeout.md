# A drain waits for a dead job's silent node

**Symptom.** `ferry drain NODE --timeout 1` takes 12 s beside a killed job's store whose first node is off.

**Cause.** The question whether that job runs had no limit.

**Fix.** A job that is silent until the drain's limit counts as ended, so its store keeps the node on. The message also names `--gone`.

**Cost.** A job of another release is still asked without a limit.

**Test.** `returns/waiting-store-outlasts-timeout`.

**Found by.** An independent tester (a model).
