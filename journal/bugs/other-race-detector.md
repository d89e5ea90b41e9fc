# A Go program with -race died of SIGSEGV

**Symptom.** With no move, at its first `fopen` through cgo.

**Cause.** [The calls to ThreadSanitizer](thread-sanitizer.md) reached Go's functions of the same names, which take other arguments.

**Fix.** They are made only if the program also has `__tsan_mutex_create`.

**Cost.** None.

**Test.** `process/other-race-detector`, in which a C program plays Go's part.

**Found by.** A tester of recent fixes.
