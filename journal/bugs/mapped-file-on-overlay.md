# A rank with a file open and mapped on overlayfs could not be drained

**Symptom.** Python's `mmap` of a file in a container's root refused every move: "ferry cannot tell from which descriptor it has mapped".

**Cause.** ferry finds a mapping's descriptor by [whether two mappings join](lock-after-move-through-mapping.md), and on overlayfs they never do.

**Fix.** There a mapping has an open file of its own, in the layer below, and keeps no lock of the descriptor's. So it needs no descriptor, and the doubt refuses nothing.

**Cost.** None. Any other file system that joins no mappings still needs `--accept attributes`.

**Test.** `limits/mapped-file-on-overlay`.

**Found by.** A tester of the fixes.
