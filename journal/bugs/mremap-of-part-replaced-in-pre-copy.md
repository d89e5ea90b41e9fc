# A mapping cannot grow if a part of it was replaced during a pre-copy

**Open.**

**Symptom.** A rank maps new memory over the middle of an arena while its writes are tracked. `mremap` over the whole arena then fails with `EFAULT`.

**Cause.** The tracker has registered the arena with a userfaultfd. The new part is not registered, so the kernel does not join it with the rest, and `mremap` grows only a single mapping.

**Why it is open.** A userfaultfd reports no new mapping, so the tracker cannot register the part before the program's next call.

**Test.** `limits/mremap-of-part-replaced-in-pre-copy` is expected to fail.

**Found by.** A program that changes its mappings at random during drains.
