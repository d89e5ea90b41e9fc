# A failed reunion was announced as an obstacle to drains

**Symptom.** A move that should join a parted group failed, for a cancel or a closed node. The launcher said that the node "could not be drained now", and `ferry status` listed no such rank.

**Cause.** The agent recorded that failure as the event `unmovable`.

**Fix.** It has an event of its own, `parted`.

**Cost.** A new kind of event in the history and the metrics.

**Test.** `test_a_group_that_cannot_be_brought_together_stops_the_job_with_the_reason`.

**Found by.** The audit's scenario `reunions`, seed 55011.
