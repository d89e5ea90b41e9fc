# A firewall makes a host forget a running job (open)

**Symptom.** For 30 s a firewall on the login node refused its calls to the nodes. Afterwards `ferry drain` there said that no job was running.

**Cause.** A refusal from every node counts as the job's end, and the contact file is removed. Agents restore it only where they share `FERRY_HOME`.

**Fix.** None was tried. A refusal by a firewall looks like one by a node without an agent.

**Cost.** None.

**Test.** `control/firewall-removes-contact` is expected to fail.

**Found by.** A tester of recent fixes.
