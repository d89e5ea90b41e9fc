# `ferry drain --here` missed a job that a restarted standing agent had not joined yet

**Symptom.** The command said that no job runs on the host, and exited with 0. Seconds later the agent joined as an open spare, and could take ranks.

**Cause.** An agent had a socket for that command only while it served a job.

**Fix.** A standing agent has a second such socket for all its life. The command writes to that before it looks for jobs. The agent reads it once it has joined a running job, and drains its node
if an order is there. A new job starts on an open node, as before. So does an agent that is started after the command, since that is how a node is brought back.

**Cost.** Two descriptors in a standing agent, and a second search of `/proc` in the command.

**Test.** `control/drain-here-before-agent-joins`. `control/drain-here-is-not-kept` checks that the order reaches no further.

**Found by.** A tester of the operator's commands.
