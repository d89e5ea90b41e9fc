# Open: a lock that is taken after a move does not last through an older mapping

**Symptom.** A rank maps a file and keeps the descriptor. After a move it calls `flock` and closes the descriptor. The lock ends, although natively the mapping would hold it until `munmap`.

**Cause.** That of [lock-through-mapping](lock-through-mapping.md). At the move there is no lock to refuse.

**Fix.** None yet, and none was built. To refuse every file that is both open and mapped would bar SQLite and NumPy's `memmap`. To map from whichever descriptor is open would make
locks last that should end. A fix must know the open file description of each mapping, and neither `smaps`, `fdinfo` nor `kcmp` shows it. The wrapper of `mmap` could record the descriptor,
but would have to follow it through `dup`, `fork`, `close` and `mremap`.

**Cost.** None.

**Test.** `limits/lock-after-move-through-mapping` is expected to fail. The differential fuzzer maps a descriptor itself only if it has its lock already.
