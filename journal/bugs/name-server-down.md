# One dead name server stopped the job, and barred every drain

**Symptom.** The first of two name servers died, so each lookup took the resolver's 5 s. The next new link stopped the job
with 125 and blamed the network, and every drain failed with "the destination was silent".

**Cause.** `Connecting::start` looked the name up for every connection, on Asio's one resolver thread, within the connect's
own limit of 2.5 s. An answer that came late was thrown away.

**Fix.** The launcher looks up all names once, and the addresses travel in the job's spec and the contact file. `NameCache`
still asks the name server at each dial, on a thread for each name, but waits for it only 200 ms, and not at all if
its last answer was slow. It then dials the latest address that it knows.

- A node's own answer comes before the launcher's, because a login node may know the nodes by another network.
- A late answer is kept, so a node that returns with a new address is found even through a slow name server.
  Every node asks again when it hears that an agent has been replaced.
- If the launcher's own name leads to a loopback address, the spec gets the address by which it reaches the others.

**Cost.** The launch waits for one lookup of each name, 64 at a time. `Address` and the contact file have one more field.

**Test.** The reproducers `@name-server`.

**Found by.** The reviews of 0432b01.
