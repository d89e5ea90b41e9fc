# A stop lifted the signal mask of `ppoll`

**Symptom.** A signal that the call's mask held back was delivered by a drain, and the call failed with `EINTR`. So with `pselect`, `epoll_pwait` and `sigsuspend`.

**Cause.** ptrace gives the mask from before the call, and the thread was let go with that.

**Fix.** The thread keeps the call's mask, which `/proc` shows. The trampoline sets the earlier one after the call. To set it at the restarted call's entry, under ptrace, would have made the release wait for each such thread to get a CPU.

**Cost.** None known.

**Test.** `state/mask-of-call-lifted`, and the table in `tests/programs/state/stopped_calls.c`.

**Found by.** An independent tester (a model).
