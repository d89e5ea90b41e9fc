# ferry attach exited 0 for saved output, though the result was not at home

**Symptom.** A detached job's return failed for lack of room. Its holder was shut down, and saved the output. `ferry attach` printed that and exited 0.

**Cause.** Since dfa87e08 a saved status was returned with no look at the stores.

**Fix.** If a used store of that job is still owed, the command says so and exits 125.

**Cost.** It sees only the records in its own `$FERRY_HOME`.

**Test.** `returns/saved-status-hides-missing-result`.

**Found by.** An independent tester (a model).
