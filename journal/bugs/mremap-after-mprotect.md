# A mapping could not grow after a move

**Symptom.** A part of an arena was read-only during a move. Once it was writable again, `mremap` over the whole failed with `EFAULT`. It failed at the source too, during a pre-copy.

**Cause.** The kernel joins anonymous mappings only if they have one `anon_vma` and equal flags. The destination mapped and filled each part by itself.
At the source, dirty tracking marked only the writable parts.

**Fix.** `memory/joinable.h` finds the neighbours that may have been one mapping. The destination maps them as one, writes to it, and then gives each part its advice and protection.
The tracker registers a mapping together with all that adjoins it.

Of the parts that may join, the destination keeps only those that it had made from one mapping in the pre-copy. The others are sent again.
At first that held only for parts that [a probe](mremap-over-strangers.md) shows to join, and [not for those that differ in their advice](../rare-wrong-results.md#mremap).

**Cost.** A few more system calls for each such mapping; not measured.

**Test.** `limits/mremap-after-mprotect`, `limits/mremap-after-pre-copy` and `limits/mremap-of-replaced-mappings`. The differential fuzzer now grows mappings that were divided.

**Found by.** The reviews of 0432b01.
