# Slurm's signal reaches a second allocation twice, or never

**Symptom.** A rank in a second allocation got `scancel --signal` twice if the lowest node was paused. It got none if that node had just been drained and switched off, or could not reach it.

**Cause.** Only the lowest node of the first allocation passed the signal on, and each agent judged from its own view whether it was that node.

**Fix.** Every agent of the first allocation passes it on. The receiver notes which nodes have told of each signal that it has delivered. A message is of a new signal only if its sender has told of all the recent ones with that number.

**Cost.** In a job with a returned node, each signal costs a question to the root from each agent, and a message from each to each node of another allocation. The message has one more field.
Slurm's signals have no ids, so limits remain. An agent that is paused for a minute longer than the node timeout repeats a signal, and so does one that wakes after another node has returned. An agent that has missed a signal hides the next one within that time, if no other agent of the first allocation is left.

**Test.** `control/signal-relayed-twice`, `control/relayed-signal-misses-moved-rank`, `control/relayed-signal-lost-with-drained-node`.

**Found by.** An independent tester (a model).

**Since.** [Counts](../step-signals.md) have replaced the relay. `control/woken-spare-repeats-signal` and `control/last-relay-hides-signal` pass.
