# A flood of queued signals stalls a drain in waves

This bug is open.

**Symptom.** If each rank is sent thousands of real-time signals a second, a drain in waves stands in a freeze for over 90 s. It was found in tracing [a milder stream](steady-signals-prolong-freeze.md), whose cause is fixed.

**Cause.** A debugger showed the tracer in `capture_pending_signals`. Behind the gate each signal costs a stop and several reads of `/proc`, so the agent passes them on more slowly than they come.
`PTRACE_PEEKSIGINFO` then walks the queue from its head for each entry, and the capture reads until the queue ends, while the sender keeps adding to it.

**What was done.** No fix was tried. One would take the signals off the queue through the stub, in constant time for each.
On a starved machine a far slower sender can build such a queue. `waves/signals-change-order-at-gate` is about the order of signals, so its sender now adds three only when the rank has taken the last ones. `waves/signal-flood-stalls-waves` has the flood, and is expected to fail.

**Found by.** A whole run of the tests, in a case of an independent tester (a model).
