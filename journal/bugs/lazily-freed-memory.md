# Memory that was freed lazily arrived as memory in use

**Symptom.** A rank that never needs over 450 MiB was killed on a spare with the same 700 MiB as its source. Another was refused by that spare, for 706 MiB where it used 400.

**Cause.** Pages that `MADV_FREE` has given back stay until the kernel needs the room. ferry booked and copied them, and the copies were dirty pages that the kernel cannot drop.

| Option | Verdict |
|---|---|
| Leave those pages out of the copy | Only root can tell them from the others, by `/proc/kpageflags` |
| `process_madvise` from the agent | It needs `CAP_SYS_NICE` |
| **`MADV_PAGEOUT` in the stopped process** | Chosen. The kernel drops the freed pages, as it may at any time |

**Fix.** That call is made at the inspection and again in the freeze, for each mapping of which `LazyFree` is at least 1 MiB and a sixteenth.

**Cost.** Such a rank is stopped once more, while the kernel walks through those mappings. Other ranks pay nothing. The walk was not timed, and it may split huge pages of a rank that then stays.

**What is left.** Where swap is free, the call would write the mapping's other pages out. There it is made only if fifteen sixteenths are freed, and otherwise the freed pages still arrive. An equal spare can then put them in its swap.

**What went wrong.** The first form stopped the rank in every inspection for a forecast. A replay makes one while the rank is stopped, so its agent aborted, and the job was lost. An independent tester (a model) found that within minutes (`memory/replay-with-freed-memory`).

**Tests.** `dying/lazily-freed-memory-kills-job` and `dying/lazily-freed-memory-bars-equal-spare`.

**Found by.** An independent tester (a model).
