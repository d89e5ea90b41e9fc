# The launcher of a lost job waited for ever for a rejoined destination

**Symptom.** A destination's agent died just after the commit, before it had reported the rank. `ferry watch` brought the node back. The job ended with 125, and its launcher waited for that rank's last output without end.

**Cause.** The rank had no known host, so the node's new agent stood for it, and that was in touch.

**Fix.** The agent that the handover names stands for it.

**Cost.** None.

**Test.** `control/lost-job-waits-for-rejoined-destination`.

**Found by.** An independent tester (a model).
