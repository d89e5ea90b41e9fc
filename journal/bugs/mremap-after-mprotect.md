# A mapping could not grow after a move

**Symptom.** A part of an arena was read-only during a move. Once it was writable again, `mremap` over the whole failed with `EFAULT`. It failed at the source too, during a pre-copy.

**Cause.** The kernel joins anonymous mappings only if they have one `anon_vma` and equal flags. The destination mapped and filled each part by itself.
At the source, dirty tracking marked only the writable parts.

**Fix.** `memory/joinable.h` finds the neighbours that may have been one mapping. The destination maps them as one, writes to it, and then gives each part its advice and protection.
The tracker registers a mapping together with all that adjoins it.

**Cost.** A few more system calls for each such mapping; not measured. Not covered: a mapping that takes the place of several others during the pre-copy and is then divided.

**Test.** `limits/mremap-after-mprotect` and `limits/mremap-after-pre-copy`. The differential fuzzer now grows mappings that were divided.
`limits/mremap-of-replaced-mappings` is expected to fail.

**Found by.** The reviews of 0432b01.
