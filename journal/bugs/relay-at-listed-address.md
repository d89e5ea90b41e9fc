# Another user at a named agent's listed address could change messages

**Symptom.** An agent had a `--name`, and listened beside the address that the job lists. Another user listened there, relayed, and changed a
message. The job ended with 0.

**Cause.** The relay passed for a forwarded port, which [a listed address may be](relay-on-second-network.md). Frames are not authenticated.

**Fix.** An agent that is offered a job through another address looks whose sockets its host has there. It declines if one is of any user but
root and its own. One that [starts later](relay-after-launch.md) stops the job. A relay on another host is still trusted like the network:
`security/frame-changed-in-flight` stands for that.

**Cost.** A proxy on the node must run as root or as the job's user, and as the latter if the agent is in a user namespace.

**Test.** `security/relay-at-listed-address`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
