# `ferry stop` failed once a drained node was off

**Symptom.** The job ended at once, but the command waited for a minute and exited 1.

**Cause.** It waited for every node of the list to refuse a connection, and a node without power refuses nothing.

**Fix.** It waits while any agent answers, and for a refusal only from the nodes that had running ranks.

**Cost.** With a silent node, the command takes the time of one unanswered call.

**Test.** `security/stop-after-power-off`.

**Found by.** The reviews of 0432b01.
