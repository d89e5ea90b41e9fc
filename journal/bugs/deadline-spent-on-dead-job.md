# A deadline was spent on a dead job of the same name

**Symptom.** `ferry drain --deadline 8` had not begun after 8 s.

**Cause.** The command waited 10 s for the silent job, and the deadline began when the agent got the order.

**Fix.** With a deadline it takes the job that answers after 3% of that time. All time until the order is sent is deducted.

**Cost.** Of two live jobs of one name, a slow one can be overlooked, where the command would have asked which is meant.

**Test.** `operator/deadline-spent-on-dead-job`.

**Found by.** An independent tester (a model).
