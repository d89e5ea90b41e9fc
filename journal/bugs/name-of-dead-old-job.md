# A dead job of 0.2.0 keeps its name, or delays a launch

**Symptom.** A launch is refused for the name of a dead job of 0.2.0 whose standing agents are up again. Or it waits 3 s for each silent node of that job.

**Cause.** Since 47af594d the nodes were called in turn, and any agent of another release counted as serving the job.

**Fix.** `ferry status` of the job's release decides, within 5 s.

**Cost.** The name can be taken again if that release was not kept, or answers later.

**Test.** `returns/name-of-dead-job-on-old-standing-agents` and `returns/name-of-dead-old-job-delays-launch`, which need `OLD_FERRY`.

**Found by.** An independent tester (a model).
