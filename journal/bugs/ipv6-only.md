# A job could not start on hosts that have only IPv6

**Symptom.** The launch failed with "no ferry agent listens there".

**Cause.** Agents listened on `0.0.0.0`, and launchers have no option for another address.

**Fix.** On a host that has an IPv6 address, other than a loopback or link-local one, `0.0.0.0` stands for the addresses of both
families.

**Cost.** The agent's port is then open on IPv6 too, which a site's firewall may have to cover.

**Test.** `network/ipv6-only`.

**Found by.** The reviews of 0432b01.
