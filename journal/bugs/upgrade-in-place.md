# After an upgrade in place, the keeper checked no version, and commands found no older job

**Symptom.** None was seen in a job. An old agent would start the new `ferry-keeper`, which would misread its orders. A new command said only that no job is running, beside the contact file of an older ferry.

**Cause.** The orders had no version. A contact file that could not be parsed was passed over in silence.

**Fix.** The agent sends its `wire_version` with the orders, and a keeper with another refuses by name. A command that finds no job names each contact file of the older form.

Two cases stay open, and no fix was tried. A drain does not count a job of another version on the node: it cannot ask whether that job still runs, so a stale file would keep the node on for good.
A rank's programs without MPI check no version: they could only refuse to run, which would end every such job at the upgrade.

**Cost.** The first packet to the keeper has changed.

**Test.** `test_a_keeper_of_another_version_than_the_agent_says_so` and `control/job-of-older-ferry`. `control/drain-beside-older-job` and `control/helper-of-another-version` are expected to fail.

**Found by.** A tester of operations, by reading.
