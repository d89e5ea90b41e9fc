# The trampoline overwrote memory below a small stack

**Symptom.** A coroutine waited in `writev` with 1,000 buffers. A move changed 7,088 bytes of the data below its stack.

**Cause.** The trampoline's record and the rest of the list were stored below the stack pointer.

**Fix.** They have a mapping of their own, and `rbx` points to them. [The design](../stopped-calls.md) has the options.

**Cost.** 64 KiB of address space in each process. A call that the program leaves by `longjmp` or cancellation keeps its record, usually 256 bytes.

**Test.** `state/writev-overruns-stack`. In the table in `tests/programs/state/stopped_calls.c`, each transfer checks the 4 KiB below its red zone.

**Found by.** An independent tester (a model).
