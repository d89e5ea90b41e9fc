# A roll made no progress in a slow job, and could leave a finished node drained

**Symptom.** Known from the code; neither was seen in a real job.

**Cause.** The root waited 300 ms for a roll call, and each status began a new one. A drain of a run that was taken over could arrive after the node's return.

**Fix.** The root waits 8 s for a roll's view, and begins no other roll call meanwhile. A roll's hold has its term, and a finished step voids it.

**Cost.** While such a view waits for a slow node, `ferry status` answers from the last reports.

**Test.** `AViewThatAwaitsEveryoneOutlastsASlowNodeAndOtherRollCalls`, `ARollThatWasTakenOverNeitherOpensNorClosesTheNode`.

**Found by.** It was among the project's known issues.
