# Two runs delivered one node's files at once, and the script was cancelled

**Symptom.** `batch/runs-side-by-side-end-after-hand-back` failed in a whole run, and in 1 of 8 repeats. The successor had `a.2.ferry-ID` and `b.2.before-ferry-ID`, and ferry cancelled the job for that conflict. No version was lost.

**Cause.** A later store delivers only its own changes if an earlier delivery has left its note. Each run has its own agent on the successor, and nothing ordered them. If both runs ended together, each read before the other had written.

**Fix.** An agent holds an abstract socket name for that root from the reading of the note until it has left its own. A lock on the root could be the user's, and one in `$FERRY_HOME` would depend on the file server.

**Cost.** The second delivery waits for the first. Another user can take the name, and then delays a delivery by 60 s. At first that limit held for the user's own deliveries too, so a long one still led to the conflict. The kernel now tells whose the name is, and the user's own is outwaited (`DeliveryTurn.OutwaitsAnyDeliveryOfTheSameUser`).

**Test.** That case, which has since passed 16 times in 16 under the same load. It meets the race only by chance.

**Found by.** A whole run of the tests.
