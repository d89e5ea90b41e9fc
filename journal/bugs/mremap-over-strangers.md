# A move joins two mappings that the kernel had kept apart (open)

**Symptom.** A generated program's `mremap` failed with `EFAULT` when undisturbed, and succeeded after moves (`tests/differential/run --seed 4100260 --programs 1`). That program was not shrunk. A small one shows the same symptom.

**Cause.** The destination rebuilds neighbours that [may once have been one mapping](mremap-after-mprotect.md) as one. `/proc` does not show whether they were.

**Fix.** None was tried. Rebuilding them apart is the older bug, in which a legal `mremap` fails.

**Cost.** None.

**Test.** `limits/mremap-over-strangers` is expected to fail.

**Found by.** The differential fuzzer.
