# A host's other names were not understood

**Symptom.** Agents did not start for `n0.cluster.test` or `localhost` in an allocation, or for a name that only ssh's configuration has. Short names beside a host file with long ones gave status 2.

**Cause.** Names were compared by their spelling, and only the resolver was asked for addresses.

**Fix.** One lookup tries the name, and then the one host that differs only by a domain. Hosts get the allocation's names by it. For a name that does not resolve, `ssh -G` gives the host, whose address the job then keeps. `ferry replace` does the same.

**Cost.** One `ssh -G` for each name that does not resolve. Such a node must return at the same address.

**Test.** In `control`: `host-file-with-domains-in-allocation`, `localhost-in-allocation`, `short-names-beside-long-ones` and `host-known-only-to-ssh`.

**Found by.** An independent tester (a model).
