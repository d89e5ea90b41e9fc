# A drain misjudged the jobs of ferry 0.2

**Symptom.** After an upgrade, a drain said "may lose power" beside an older job that had only that host, or only its launcher there. Beside any other agent of that release it said "must stay on", even if that was drained, so no roll could go on.

**Cause.** The processes of 0.2 carry no duty, and its agents refuse the calls of a later release. One search took that refusal for a job that was over, and another for a need.

**Fix.** The refusal counts as a sign of life in the search for launchers, which `ferry drain --here` now makes too. The job's own release is asked whether the node is drained. The drained node's agent looks for older agents that listen on its loopback interface.

**Cost.** A second pass over `/proc` at the end of a drain.

**Test.** `returns/drain-beside-old-jobs`, `returns/node-of-two-releases-never-drains`. Both need `OLD_FERRY`.

**Found by.** An independent tester (a model).

**Since 0.5.0,** what served only running jobs of 0.2.0 is deleted: the search for such agents on the loopback interface, the older name of the note of a drained boot, and their two cases. Stores of that release still open.
