# A flood of queued signals stalls a drain in waves

This bug is open.

**Symptom.** In one whole test run, at a load of 100 on 32 CPUs, `waves/signals-change-order-at-gate` stood in a freeze for over a minute, with no line in the log. Its sender queued 300 real-time signals a second for each rank. Eight repeats on a quieter machine passed.

**Cause.** With a sender that pauses 0.2 ms in place of 10 ms it happened at once, and a debugger showed the tracer in `capture_pending_signals`. Behind the gate each signal costs a stop and several reads of `/proc`, so a starved agent passes them on more slowly than they come.
`PTRACE_PEEKSIGINFO` then walks the queue from its head for each entry, and the capture reads until the queue ends, while the sender keeps adding to it. The first guess, a livelock in the stop itself, was wrong.

**What was done.** No fix was tried. That case is about the order of signals, so its sender now adds three only when the rank has taken the last ones. `waves/signal-flood-stalls-waves` has the flood, and is expected to fail.
A fix would take the signals off the queue through the stub, which costs constant time for each, or refuse a move whose queue is long.

**Found by.** The test run, in a case of an independent tester (a model).
