# A sound machine was released for another node's silence

**Symptom.** The notice left no time for a second machine, so the ranks crowded.

**Cause.** The root refused a join while any rank was out of touch, or while it changed, and the watch released after every failure.

**Fix.** A vacant place has no such objection. The join repeats its questions to the job for 30 s, and knows an order whose answer was lost.

**Cost.** None.

**Test.** `scale/sound-machine-is-thrown-away`.

**Found by.** An independent tester (a model).
