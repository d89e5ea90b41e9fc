# A refused move destroyed waiting datagrams

**Symptom.** Five datagrams were gone after a drain that had failed.

**Cause.** They were read out, and did not fit back, since the sender had made its buffer smaller.

**Fix.** Datagrams are peeked at. Only a queue with an empty one is read out, and only once the sender has room for all. Such a rank now moves.

**Cost.** A trial copy of each queue that is not empty.

**Test.** `state/datagrams-lost-in-refusal` and `test_state_survives[unlisted_state]`.

**Found by.** An independent tester (a model).
