# A flood of queued signals stalled a drain in waves, and changed their order

**Symptom.** If each rank was sent ten thousand real-time signals a second, a drain in waves stood in a freeze for over 90 s. It was found in tracing [a milder stream](steady-signals-prolong-freeze.md).

**Cause.** For each signal the gate read the thread's status in `/proc`, searched its memory for ferry's library and opened two more files. So it passed signals on more slowly than they came.
`PTRACE_PEEKSIGINFO` walks the queue from its head for each entry, and the capture read until the queue ended, while the sender kept adding to it. The comparison with the queue after the commit was quadratic too.

**Fix.** The gate first asks whether the thread is within a lock, by two ptrace requests, and does the rest only then. The capture reads about as many signals as were queued at its start, and the later ones follow the rank as any late signal does.

Once the drain ended, the case showed a second fault: 49 signals came after a later one. A thread that has left a lock gets its put-off signals at its next system call, and a new signal could come before that call. Such a signal now queues behind the others.

**Cost.** None.

**Tests.** `waves/signal-flood-stalls-waves` and `ClosedGate.LetsNoSignalOvertakeOneThatWasPutOff`.

**Found by.** A whole run of the tests, in a case of an independent tester (a model).

## What is left

The time to read a queue still grows with the square of its length, under any method. A signal behind the gate costs three stops, so a sender still builds a long queue if the agent is starved.
With some 25 busy threads on its six cores, the case's drain had not ended after 45 s in 8 runs of 8, and single freezes took over 10 s. On four cores with less other work, it passed 4 runs of 6. So the case stays listed as a race.
To take the signals off the queue through the stub would be linear. But an aborted move would have to put them back, behind those that have come meanwhile.
