# Signals to two agents alone killed a moved rank

**Symptom.** The spare's agent got SIGHUP before a drain, and the drained node's after it. The job ended with 129.

**Cause.** [Passing on a missed signal](warning-signal-lost-by-move.md) takes one to an agent for one to all of its node.

**Fix.** Only processes that have a handler for the signal get it.

**Still open.** A handler is still called for such a pair, and may end the job. An agent without ranks has no witness of who else was signalled. The passing on stays, since a warning is lost in plain use, and this takes two signals to agents alone.

**Cost.** A process that takes the warning by `sigwait` or `signalfd` can miss it, as in 0.2.0.

**Test.** `control/signal-to-agents-kills-moved-rank`. `control/signal-to-agents-reaches-handler` is expected to fail.

**Found by.** An independent tester (a model).

**Since.** Only a signal from `slurmstepd` [counts](../step-signals.md) now, so both cases pass, and a process needs no handler.
