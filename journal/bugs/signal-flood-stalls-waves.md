# A flood of queued signals stalled a drain in waves, and changed their order

**Symptom.** If each rank was sent ten thousand real-time signals a second, a drain in waves stood in a freeze for over 90 s. It was found in tracing [a milder stream](steady-signals-prolong-freeze.md).

**Cause.** For each signal the gate read the thread's status in `/proc`, searched its memory for ferry's library and opened two more files. So it passed signals on more slowly than they came.
`PTRACE_PEEKSIGINFO` walks the queue from its head for each entry, and the capture read until the queue ended, while the sender kept adding to it. The comparison with the queue after the commit was quadratic too.

**Fix.** The gate first asks whether the thread is within a lock, by two ptrace requests, and does the rest only then. The capture reads about as many signals as were queued at its start, and the later ones follow the rank as any late signal does.

Once the drain ended, the case showed a second fault: 49 signals came after a later one. A thread that has left a lock gets its put-off signals at its next system call, and a new signal could come before that call. Such a signal now queues behind the others.

**Cost.** None.

**Test.** `waves/signal-flood-stalls-waves`.

**Found by.** A whole run of the tests, in a case of an independent tester (a model).

## What is left

The time to read a queue still grows with the square of its length, under any method. A signal behind the gate costs three stops, so a sender that is fast enough still builds a long queue.
