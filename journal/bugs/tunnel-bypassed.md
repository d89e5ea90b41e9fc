# A job on a tunnel sent its messages outside it

**Symptom.** The hosts were named by their addresses in a tunnel, as the manual advised. ferry found the faster network below, and
sent the messages there in the clear. With `--interface` for the tunnel, whoever dropped its packets made them fall back to the
listed address.

**Cause.** Paths were chosen by speed alone, and the listed address was always the last resort.

**Fix.** A job is on a tunnel if `--interface` matches only tunnel devices, or, without it, if a listed address is reached from
one. Its links then take nothing else, and `--link auto` means TCP. An agent that rejoins learns this from the job, since its own
tunnel may be down. An IPsec policy, and a device that looks like Ethernet, cannot be seen without privileges;
[security.md](../../docs/reference/security.md) gives the two options for those.

**Cost.** A field in the offer. A job whose named tunnel fails for a node timeout stops. A job on an unencrypted tunnel needs
`--interface` to take a faster network.

**Test.** `security/tunnel-device-bypassed`, `security/named-tunnel-fails`, both on a tun device; `security/tunnel-bypassed`,
whose tunnel is a veth, with `--interface`. No test has WireGuard, IPsec, or a tunnel beside RDMA.

**Found by.** The reviews of 0432b01.
