# A program that was built with MemorySanitizer exited with 1

**Symptom.** With no move, and before `main`: "Uninitialized bytes in strlen", in libferry.so.

**Cause.** The sanitizer checks the arguments of the C library's string functions, and does not see the stores of a library that was built without it.

**Fix.** In such a program libferry.so binds its own calls of those functions to the C library. This is for tools without MPI. A program on Debian's Open MPI fails in the same way under `mpirun`, and no MPI that is built with the sanitizer has been tried.

**Cost.** None.

**Test.** `process/memory-sanitizer`.

**Found by.** Not recorded.
