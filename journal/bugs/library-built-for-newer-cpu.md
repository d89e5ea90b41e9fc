# With `--common-cpu`, a library built by `-march=native` moved to a CPU that lacks its instructions

**Symptom.** As in [built-for-newer-cpu](built-for-newer-cpu.md): the job may end with `SIGILL` after the move. It gives no wrong result.

**Cause.** Only the program itself was decoded, since many libraries hold code for several CPUs.

**Fix.** A library is decoded too, unless it can choose its code: it has a `CPUID` instruction or an indirect function. Those below `/lib` and `/usr/lib` are left out, since they run on all of the system's CPUs.
Of 269 libraries of four MPIs, numerical code and the system, none was taken for one that needs more than SSE2.

A library that runs `CPUID` may have been [built by `-march=native` all the same](library-that-asks-its-cpu.md).

**Cost.** Such libraries are decoded at each start, on nodes that have more than the common features. One that lets another library choose for it needs `--accept cpu`.

**Test.** `limits/library-built-for-newer-cpu`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
