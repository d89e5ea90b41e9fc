# After an upgrade in place, the keeper checked no version, and commands found no older job

**Symptom.** None was seen in a job. An old agent would start the new `ferry-keeper`, which would misread its orders. A new command said only that no job is running, beside the contact file of an older ferry.
A drain said that a node may lose power, although a job of the older ferry had ranks there.

**Cause.** The orders had no version. A contact file that could not be parsed was passed over in silence.

**Fix.** The agent sends its `wire_version` with the orders, and a keeper with another refuses by name. A command that finds no job names each contact file of the older form.
A drain keeps a node on if another job's agent there has another version, or if something listens at the port that such a file gives.

A job now [keeps its own release](../kept-releases.md), so these checks act only where no copy could be kept. A rank's program without MPI then warns, and runs.

**Cost.** The first packet to the keeper has changed. A node that has an agent of such a job stays on even if it has none of its ranks.

**Test.** `test_a_keeper_of_another_version_than_the_agent_says_so`, `control/job-of-older-ferry`, `control/drain-beside-older-job`, `control/helper-of-another-version` and `test_upgrades.py`.

**Found by.** Not recorded. It was among the known issues, without a test.
