# A drain gave up waiting for another node's drain, and did not log it

**Symptom.** `test_a_drain_waits_for_another_nodes_drain_but_not_for_ever` failed once on a busy machine. The drain had waited and gone on, but its log did not say so.

**Cause.** A question that was still to be sent counted as a sign that the drain had never waited. The root's "not yet" leaves such a question too, and it can
come in the same turn of the loop as the timeout.

**Fix.** The drain has waited if it was ready for that stall in an earlier turn.

**Cost.** None.

**Test.** `CommonStalls.TellsOfATimeoutThatComesWithAnAnswer`.

**Found by.** A developer, in a run of `make test`.
