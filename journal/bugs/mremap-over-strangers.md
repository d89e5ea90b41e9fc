# A move joins two mappings that the kernel had kept apart

**Symptom.** A generated program's `mremap` failed with `EFAULT` when undisturbed, and succeeded after moves (`tests/differential/run --seed 4100260 --programs 1`). That program was not shrunk. A small one shows the same symptom.

**Cause.** The destination rebuilds neighbours that [may once have been one mapping](mremap-after-mprotect.md) as one. `/proc` does not show whether they were.

**Fix.** In the freeze, where two such neighbours differ only in their protection, one page at the boundary gets the other side's. `maps` then shows whether they have joined, and the change is undone.
Those that stayed apart are rebuilt apart. The page gains rights and never loses the right to write: the kernel may stop counting such a page as committed, which would keep it apart for another reason.

Advice such as `MADV_HUGEPAGE` cannot be undone, so neighbours that differ in that are still rebuilt as one. The destination's kernel may also join neighbours that were rebuilt apart, if both are writable or `MAP_NORESERVE`.
In those cases an `mremap` that would have failed succeeds, and moves the right bytes.

**Cost.** Two `mprotect` calls for each such boundary, and up to two readings of `maps` for each process; not measured.

**Test.** `limits/mremap-over-strangers`.

**Found by.** The differential fuzzer.
