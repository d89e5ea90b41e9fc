# A roll forgot the user's `--again`

**Symptom.** In `simulate rolls 939 1` at 81dce352, two commands had lost their ends. Each run asked about one node, got `--again` for it, and then stopped to ask about the other, for ever.

**Cause.** `--done` went into the job's ledger, but `--again` lived only in that run. A run that stops for another node starts no command, so the answer was lost. The first guess, a fault in the holds, was wrong: they had only changed which run the seed gives.

**Fix.** `--again` records the command as failed, so any later run repeats it.

**Cost.** `ferry status` shows that node's turn as failed until then.

**Test.** `simulate rolls 0 1000`.

**Found by.** The simulator.
