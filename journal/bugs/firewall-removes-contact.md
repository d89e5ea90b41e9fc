# A firewall made a host forget a running job

**Symptom.** For 30 s a firewall on the login node refused its calls to the nodes. Afterwards `ferry drain` there said that no job was running.

**Cause.** A refusal from every node counted as the job's end, and the contact file was removed. Agents restore it only where they share `FERRY_HOME`.

**Fix.** The file goes at once only on the word of agents, or of this host's own kernel. Otherwise a command that chooses among several jobs notes the refusal, and removes the file if it is refused again a day later with no answer between.

**Cost.** The file and the key of a job whose processes were all killed stay for a day or more. During the refusals a command still says that the job is not running.

**Test.** `control/firewall-removes-contact`.

**Found by.** A tester of recent fixes.
