# A provider took a new endpoint for a dead one

**Symptom.** On `udp;ofi_rxd`, a moved rank got a port that a rank had once had, and died of SIGSEGV.

**Cause.** A peer's name was known already, so the provider went on with the dead endpoint's state and made no handshake.

**Fix.** Each endpoint has a random serial number. If a known name comes with another, the link takes TCP. To remove the name was rejected, since the provider may still be sending to it.

**Cost.** That pair stays on TCP until one of them moves.

**Test.** `messages/fabric-port-used-again`, and `test_a_new_endpoint_is_not_taken_for_the_dead_one_of_its_name`.

**Found by.** An independent tester (a model).
