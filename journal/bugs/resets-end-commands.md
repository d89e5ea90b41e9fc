# A firewall's resets ended the watch and a roll

**Symptom.** After a few seconds of TCP resets at their host, `ferry watch` and `ferry status --watch` exited, and a roll said that the job had ended. No node came back afterwards.

**Cause.** Only the agents and the launcher checked a refusal with a datagram. The commands took refusals by all nodes for the job's end.

**Fix.** The search that all commands share sends that datagram too. If an agent answers it, the job is out of reach, and not over. A firewall that also drops UDP still looks like a dead job.

**Cost.** A command takes 0.25 s longer while the contact of a dead job on other hosts is left.

**Test.** `control/resets-end-watch` and `operator/resets-end-roll`.

**Found by.** An independent tester (a model).
