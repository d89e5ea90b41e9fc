# A notice to all nodes ended a job that borrows

**Symptom.** The job stopped with 143 while machines were on offer.

**Cause.** The root took SIGTERM to all agents for a wish to stop, unless some place had never had an agent.

**Fix.** A job that may borrow does not stop so.

**Cost.** Such a job is stopped by `ferry stop` or through its launcher.

**Test.** `scale/notice-to-all-ends-borrowing-job`.

**Found by.** An independent tester (a model).
