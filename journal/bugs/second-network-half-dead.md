# A second network that still took connections hung the job

**Symptom.** The job stood still for ever if that network passed only small packets, or if a node's address on it came to lead to
another machine. If it lost 30% of its packets, a drain of a small rank was not done in a minute. The listed network was healthy
each time.

**Cause.** One TCP connect counted as proof that a known path works. Silent links, unanswered calls and stalled copies were never
held against it.

**Fix.** A new path must carry 16 KiB each way between the two agents. A path in use gets the same trial while a rank waits for a
link, and is left out if it fails both before and after an answer at the listed address. It is also left after three
silent links, where the MTU was blamed before. A copy is aborted when its streams on another network have lost packets and
delivered under 300 kB/s for 5 s, and the node's moves then take the listed address for 20 s. A path returns when it passes the trial of a later survey.
Leaving it out for 5 minutes broke the promise that a mended network is taken again within 30 s.

The first version of this fix hung in one run of five. Only one node had left the stranger's address. Its calls arrived, lost to
the other rank's ever newer dials, and kept that rank's agent from doubting its own path. Closed calls now count by themselves.

**Cost.** A new request between agents, `TryPath`. A second network without jumbo frames is left, where it was used with small
packets. A link that was made on a slower network stays there. The first case takes 36 s and the second 12 s.

**Test.** `network/second-network-half-dead`, `network/second-network-stranger`, `network/second-network-lossy`;
`DeadPath.SilentLinks*` in `protocol_test`.

**Found by.** The reviews of 0432b01.
