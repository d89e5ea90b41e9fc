# A second stop took a call's number for its result

**Symptom.** A blocked `write` of 64 bytes delivered 63 and returned -1. The thread had made one more system call, whose number was the count of bytes.

**Cause.** After a thaw the kernel rewinds the thread to its `syscall` instruction and loads the number into `rax`, but keeps `orig_rax`. A stop in that state read `rax` as one byte done.

**Fix.** `call_state` knows that state by `rcx`, and puts the thread back into its call. [The design](../stopped-calls.md) has the four states.

**Cost.** The kernel has forgotten by then whether a handler would end the call. That now comes from the lists of signal(7). With `SA_RESTART`, a socket call with a timeout is restarted where it would have failed with `EINTR`.

**Test.** `state/second-stop-in-restart`, and the table in `tests/programs/state/stopped_calls.c`.

**Found by.** An independent tester (a model).
