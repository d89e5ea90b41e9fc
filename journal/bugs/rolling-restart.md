# Restarting standing agents one after the other ended the job

**Symptom.** The last agent said "the job was stopped by SIGTERM to all its agents", although every other node had a new agent.

**Cause.** The root still had the last reports of the old agents, which said that they were quitting. A new agent is invited only after seconds.

**Fix.** An empty node whose standing agent has quit gets the node timeout to come back, as a silent spare does.

**Cost.** SIGTERM to all standing agents ends a job that has an empty node only after the node timeout.

**Test.** `test_standing_agents_can_be_restarted_one_after_the_other`.

**Found by.** A tester of the operator's commands.
