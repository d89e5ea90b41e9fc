# On IPv6, a firewall's rejections ended a healthy job

**Symptom.** A node's firewall rejected TCP by ICMPv6 for 30 s. The job stopped with "its agent died".

**Cause.** Deaths were judged by error numbers. The kernel queues an ICMPv6 error only with `IPV6_RECVERR`, so it looked like a reset. And "prohibited" gives `EACCES`, which also stood for a wrong key.

**Fix.** That option is set while a socket connects. A reset and a wrong key have error kinds of their own, and `net::judge_callee` says what a failed call shows.

**Cost.** Two system calls for each connection.

**Test.** `control/icmpv6-reject-stops-job`, `control/icmpv6-prohibited-stops-job`.

**Found by.** An independent tester (a model).
