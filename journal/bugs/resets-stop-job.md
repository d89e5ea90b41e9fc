# A firewall's resets ended a healthy job

**Symptom.** A node's firewall answered TCP with resets for over 5 s, and the job stopped.

**Cause.** A socket cannot tell such a reset from that of a closed port.

**Fix.** An agent answers a datagram of 16 bytes at the UDP port with its TCP port's number. A root sends one after each refusal, and an answer starts the 5 s anew. No answer changes nothing, so a true death is noticed as soon as before.

Most firewalls filter only what comes in, and one that dropped that datagram still stopped the job. So a member that searches for a parent now sends a datagram unasked with each probe, and that counts like an answer.
It begins to search after 3 s of silence, which leaves 2 s for the datagram.

Two other designs were not built. Never believing refusals would make each crash cost the node timeout. Asking for a FIN before the refusals fails for an agent that is killed with unread data.

**Still open.** A firewall that also blocks datagrams in both directions, or a paused agent behind one that sends resets, gives every sign of a host without an agent.

**Cost.** An agent that is not at a loopback address has a UDP port. Anybody can learn from it that an agent runs, as from the TCP port. A forged answer can only delay a job's stop until the node timeout.

**Test.** `control/resets-stop-job` and `control/resets-without-udp-stop-job`.

**Found by.** The author of the rule on refusals, by reading.

**Since.** Resets now count only beside [the host's word that the UDP port is closed](../proof-not-signs.md), so `control/resets-without-any-udp-stop-job` passes, and a paused agent is safe too.
