# A proxy that dropped the bytes of an open link hung the job

**Symptom.** The nodes were behind a TCP proxy, which acknowledged what one link carried and did not pass it on. The job stood still with no message.

**Cause.** Only TCP doubted a link that was open. To ferry the silence looked like a peer that computes.

**Fix.** A rank gives up a link that it has probed in vain, and dials again. It waits 8 s if the agents have seen NAT or a proxy between the
nodes, and else 10 minutes, since a proxy may keep all addresses and ports. The wait doubles each time for that peer, so a peer that seldom calls MPI
is not starved.

**Cost.** A peer that computes for that long gets a new link. Two messages from the agent to a rank have a new field.

**Test.** `control/proxy-swallows-link`; `ChannelDialing.ALinkThatStaysSilentIsMadeAnewEverMoreSeldom`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
