# With no move, the wrappers overran small stacks

**Symptom.** A handler that saved a checkpoint on a signal stack overwrote the heap, with status 0. A thread with 24 KiB crashed
in `rename`.

**Cause.** The wrappers nested several buffers of 4 KiB for paths on the stack.

**Fix.** Those come from a static pool of 64, each claimed by an atomic exchange, and from `mmap` when all are taken.

**Cost.** None.

**Test.** `process/signal-stack-overrun`, `process/small-thread-stack`.

**Found by.** The reviews of 0432b01.
