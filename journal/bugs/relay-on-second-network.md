# Another user could read and change messages on a second network

**Symptom.** An agent listened on one address. Another user listened on its port at the node's other address, and relayed. ferry
chose that path, he changed a message, and the job ended with 0. Likewise, someone who could read packets got a link by delivering
its hello ahead of the sender.

**Cause.** The survey asked only whether the right agent answered, and a hello was valid on any connection.

**Fix.** A hello's signature covers the addresses and ports of both ends. An agent that sees other ends refuses, and does not use
the call up. The caller then leaves that path. Only if it is the listed address, which may lead through NAT, does the caller go on
without the ends. A copy of the hello cannot cause that, because its refusal does not reach the caller. The trial of a new path
compares the ends too, so a rank's state, which was always encrypted, no longer passes a relay either.

**Cost.** A new format of the hello and a new refusal. Three more HMACs for each link between nodes. Behind NAT, the first call to
each node is made twice, and a hello can still be overtaken. A second network through NAT is not used.

**Test.** `security/relay-on-second-network`, `security/hello-sent-ahead`. `security/frame-changed-in-flight` shows what stays
open.

**Found by.** The reviews of 0432b01.
