# With `--common-cpu`, a program built by `-march=native` moved to a CPU that lacks its instructions

**Symptom.** The move was committed. On a real older CPU the next such instruction ends the job with `SIGILL`.

**Cause.** Only what a program asks by `CPUID` was limited.

**Fix.** On a node that has more than the common features, libferry-cpuid.so decodes the program's functions when it starts. A destination that lacks one of their instruction sets needs `--accept cpu`.

**Cost.** Each program is decoded once at its start; not measured. A program that holds code for several CPUs and chooses by `CPUID`, as with a static OpenBLAS, now needs `--accept cpu` too.

**Test.** `limits/built-for-newer-cpu`. [Libraries](library-built-for-newer-cpu.md) came later.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
