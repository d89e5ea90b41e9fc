# Before Linux 5.13, a moved thread lost its restartable sequences

**Symptom.** Found by reading; no such kernel was at hand. The thread's CPU number would never have changed again, and its sequences would not have been aborted.

**Cause.** Those kernels do not tell a tracer what a thread has registered. ferry ignored the error, on the belief that the C libraries of that time register nothing. But a newer one runs on them in a container.

**Fix.** The error refuses the move, and `ferry check` fails its trial, with the words "moves need Linux 5.13". A kernel that has no restartable sequences at all is exempt.

**Cost.** Ranks on Linux 5.6 to 5.12 run, and cannot move.

**Test.** `OldKernel.AThreadCannotMoveIfItsRestartableSequencesAreUnknown`, in which a seccomp filter gives the old kernel's answer.

**Found by.** A review of what ferry assumes about other software.
