# Another user who took a forwarder's port after the launch could change messages

**Symptom.** The job ended with 0 and a changed text.

**Cause.** An agent [looked for other users' relays](relay-at-listed-address.md) only when it was offered the job.

**Fix.** For each link whose hello is not tied to its connection, the called agent looks who owns the other end. It stops the job if that is another user of its host. A first attempt only closed the link, and the job then hung. A second compared only one end of the connection, and took an unrelated one with the same port for a relay.

**Cost.** Behind NAT or a forwarded port, one reading of `/proc/net/tcp` for each link.

**Test.** `security/relay-after-launch` and `security/bystander-stops-forwarded-job`.

**Found by.** The fixer of the earlier relay, by reading.
