# A pending `SIGSEGV` lost its error code

**Symptom.** A handler saw `REG_ERR` 0, so a write looked like a read.

**Cause.** The kernel keeps that code in the thread, and not with the signal.

**Fix.** A thread that stops with a fault pending takes it first. The code is then in the handler's frame, which moves as memory.

**Cost.** One more ptrace request for each thread at a stop.

**Test.** `state/fault-loses-its-kind`.

**Found by.** An independent tester (a model).
