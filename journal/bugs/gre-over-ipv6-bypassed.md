# A job on GRE over IPv6 sent its messages outside the tunnel

**Symptom.** docs/reference/security.md says that a GRE device keeps all traffic in it. With a device of the type of `ip6gre`, messages took a faster network in the clear.

**Cause.** That type was missing from the list of tunnels.

**Fix.** It is in the list.

**Cost.** Such a job takes no other network and no RDMA, unless it is told to.

**Test.** `security/gre-over-ipv6-bypassed`, with a tun device that reports this type.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
