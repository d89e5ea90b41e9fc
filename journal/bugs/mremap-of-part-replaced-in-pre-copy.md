# A mapping cannot grow if a part of it was replaced during a pre-copy

**Open.**

**Symptom.** A rank maps new memory over the middle of an arena while its writes are tracked. `mremap` over the whole arena then fails with `EFAULT`.

**Cause.** The tracker has registered the arena with a userfaultfd. The new part is not registered, so the kernel does not join it with the rest, and `mremap` grows only a single mapping.

**Why it is open.** A userfaultfd reports no new mapping, so the tracker cannot register the part before the program's next call.

**Attempts.** One idea was to end the tracking when `mremap` fails, and to call it again. A program of its own tried that on Linux 7.3:

| The new part | First call | After the tracking has ended |
|---|---|---|
| No tracking | Succeeds | |
| Untouched | `EFAULT` | Succeeds |
| Written once | `EFAULT` | `EFAULT` |

The first write gives the new part a list of anonymous pages of its own, since its neighbours' flags differ, and the kernel never joins two such lists. So the retry helps only a program that has not used its memory, and it would need a wrapper of `mremap`.
`UFFD_FEATURE_EVENT_UNMAP` would hold the thread in a `MAP_FIXED` over tracked memory, but not in an `mmap` beside it, and would make each `munmap` wait for the agent. Soft-dirty bits change no mapping's flags. Neither was tried.

**Test.** `limits/mremap-of-part-replaced-in-pre-copy` is expected to fail.

**Found by.** A program that changes its mappings at random during drains.
