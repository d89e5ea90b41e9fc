# A program whose stdout was a stream in memory died in MPI_Init

**Symptom.** With no move, of SIGSEGV, after `stdout = open_memstream(...)`.

**Cause.** ferry [gave the stream another buffer](stdout-used-before-init.md), but such a stream's buffer is its contents.

**Fix.** Only a stream on descriptor 1 gets another buffer.

**Cost.** None.

**Test.** `mpi/stdout-is-memory-stream`.

**Found by.** A tester of recent fixes.
