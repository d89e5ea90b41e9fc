# A node that had returned with a new address could not be drained while a name server was down

**Symptom.** With the first of two name servers dead, `ferry drain` of such a node said "gave no answer in 10 s", every time.

**Cause.** Each command starts with only the addresses of the launch. It dialed the old one after 200 ms, and ignored the answer that came at 5 s.

**Fix.** A dial that has not connected when the late answer comes starts again at the new address. A command that gets no prompt answer for a node
also asks an agent for the addresses that it has last looked up, and takes one if the node's agent answers there.

**Cost.** While a lookup is slow, "no route to host" is reported only when the lookup or the dial's own time has ended. An order to such a node
waits up to 3 s more. Agents answer one more request, `AskAddresses`.

**Test.** `control/new-address-with-first-name-server-down`, `control/new-address-without-name-servers`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
