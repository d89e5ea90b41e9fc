# MPI messages left a tunnel whose device is a tap

**Symptom.** The hosts were named by their addresses in the tunnel, and the messages went in the clear over the faster network below it.

**Cause.** A tunnel was told by its link type, and a tap has that of Ethernet.

**Fix.** The driver's name counts too: `tun` or `macsec`. MACsec is untested.

**Still open.** An IPsec policy has no device, and an ordinary user who lists the policies gets `EPERM`. Behind NAT no addresses are signed. To go on signing them was tried, and a job behind a forwarded port (`security/bystander-stops-forwarded-job`) then hung. Whoever is that NAT can change frames anyway.

**Cost.** A job whose listed addresses are on a tap takes no other network, unless `--interface` names it.

**Test.** `security/tap-tunnel-bypassed`.

**Found by.** Not recorded. The manual stated it as a limit.
