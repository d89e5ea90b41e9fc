# With `--common-cpu`, a library built by `-march=native` moved to an older CPU if it also ran `CPUID`

**Symptom.** As in [library-built-for-newer-cpu](library-built-for-newer-cpu.md): the job may end with `SIGILL` after the move.

**Cause.** Any library with a `CPUID` was taken for one that chooses its code.

**Fix.** A compiler for a CPU with AVX gives all vector code that encoding, while a library that chooses has SSE functions too. So a library counts if it has over ten AVX functions
for each SSE function. Of 132 libraries with a `CPUID`, of four MPIs, numerical code and the system, that holds for two: Debian's `libpsm2` and Open MPI's `op/avx`, which ferry turns off.

**What is left** is [a limit](../common-cpu.md#what-no-fix-can-reach). A library of which only some files were compiled so, or that has indirect functions. No fix is possible: whether it asks before it calls them shows only when it runs.
A `CPUID` in generated code, or behind data in assembly without unwind tables, is not redirected. Only some CPUs can trap the instruction, and its two bytes cannot be told from data there.

**Cost.** About 1 MiB of each such library is decoded at the start, on nodes that have more than the common features. One that chooses between AVX and no vectors at all needs `--accept cpu`.

**Test.** `limits/library-that-asks-its-cpu`. `limits/library-partly-for-newer-cpu` and `limits/cpuid-in-generated-code` show the limit.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
