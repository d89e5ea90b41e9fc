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

Another idea was `UFFD_FEATURE_EVENT_UNMAP`, which holds the thread in a `MAP_FIXED` over tracked memory until the tracker has read the event. A second program registered the new part before that read:

| The new part, written once | `mremap` over the whole |
|---|---|
| Over the middle | Succeeds |
| Beside the end, where nothing was mapped | `EFAULT`, since there is no event. Without tracking it succeeds |
| Over the middle, with the tracker paused for 2 s | Succeeds, but the `mmap` waits those 2 s |

So it mends half of the bug, and a paused agent would then hold each `munmap` of a rank that is meant to run on. It was not built into ferry.
Soft-dirty bits change no mapping's flags. They were not tried, since the kernel at hand lacks them.

**Test.** `limits/mremap-of-part-replaced-in-pre-copy` is expected to fail.

**Found by.** A program that changes its mappings at random during drains.
