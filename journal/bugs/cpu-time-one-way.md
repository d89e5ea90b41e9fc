# CPU time was carried only for a process's own readings

**Symptom.** After a move `SIGXCPU` and absolute timers on CPU clocks came late, a child's clock and `RUSAGE_THREAD` went back, and a sleep on a CPU clock ended early.

**Cause.** The earlier time was added to what the program read of itself, and never taken off what it gave to the kernel. The sleep was counted in real time.

**Fix.** The preloaded library takes the same offset off absolute timers and sleeps. Each process carries the offsets of all that moved with it, and each thread's whole usage. A relative sleep goes on from its remainder; one that was given no place for that starts again, once.

[The keeper has since replaced](cpu-limit-signals-come-late.md) the following. A soft `RLIMIT_CPU` becomes a timer on the process's clock, which `setrlimit` sets anew. It raises only the first `SIGXCPU`, and only in a process that handles it. A first version repeated it, which doubled the kernel's (`review/cpu-limit-signals-doubled`), and killed a rank whose limit another process had lifted (`review/raised-cpu-limit-still-kills`). A rank with a handler still gets that one signal. To lower the limit was rejected: it has whole seconds, and children would inherit it. The hard limit still counts from the move. A timer for it would kill a rank whose limit an admin has since raised.

**Cost.** Eight more wrappers, and 76 KiB more in each process's image.

**Test.** `state/cpu-limit-starts-anew`, `state/cpu-deadline-comes-late`, `state/childs-cpu-clock-goes-back` and `test_state_survives[cpu_deadlines]`.

**Found by.** An independent tester (a model).
