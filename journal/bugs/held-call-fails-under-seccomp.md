# Under a container's seccomp filter, a held call failed

**Symptom.** In a drain in waves, each `open` that the gate held returned `EPERM`. Records were missing from the ranks' logs, and the job ended with 0. Under a filter that kills, the rank died of `SIGSYS`.

**Cause.** The gate calls a system call off by setting its number to -1. The kernel runs seccomp after that stop, and a filter that lists what it allows refuses -1. Its error overwrote the register that held the number for the repeat.

**Fix.** A rank with a filter other than ferry's own gets no gate, so its group moves with one commit.

Turning the call into `getpid` would work under the usual filters, and a small trial by the finder showed that. But no call is allowed by every filter, a filter may log or trace it, and ferry cannot read a filter without privileges.
`PTRACE_SYSEMU` skips seccomp, but it must be chosen before the call's number is known.

**Cost.** Ranks in a container with a filter, and with disks of their own, never go in waves.

**Tests.** `dying/held-call-fails-in-container`, and `ClosedGate.DoesNotCloseUnderASeccompFilter`.

**Found by.** An independent tester (a model).
