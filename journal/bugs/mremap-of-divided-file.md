# A private mapping of a file could not grow after a move

**Symptom.** A part of it was read-only during the move. Once that was writable again, `mremap` over the whole failed with `EFAULT`.

**Cause.** As for [anonymous memory](mremap-after-mprotect.md): parts that are mapped and filled one by one never join.

**Fix.** Neighbours that continue one file from one descriptor are mapped as one, too. A library's data is left as it was, since the dynamic loader never remaps it.

**Cost.** The first page of such a mapping is read in the freeze; not measured.

**Test.** `limits/mremap-of-divided-file` and `limits/written-mapping-keeps-its-pages`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
