# A library that came with another was not compared if its process had ended abruptly

**Symptom.** A helper loaded a module that needed a library of the node's own disk, and ended by `_exit`, `exec` or a signal. After a drain the next helper got the spare's other version, and the job exited 0.

**Cause.** Such libraries were [noted only at `dlclose` and by a destructor](library-found-by-search.md). The wrapper of `dlopen` cannot act after the call, since the loader goes by its return address.

**Fix.** The C library's start files make each new library call `__gmon_start__` before its constructors, and ferry defines that. It now notes all libraries of that `dlopen`.

**Still open.** Nothing calls it if none of the new libraries has the start files, and a program that is built for `gprof` has its own. Wrappers of `_exit` and `exec` could not take over: they may
run in a signal handler or a child of `vfork`, where the loader's lock and the heap are barred.

**Cost.** The lookups that were made at the exit are made in `dlopen`, and each library costs one more `dlsym`; not measured.
The freeze is longer with a long `LD_LIBRARY_PATH` on a local disk. On a loaded machine, a rank that had imported 295 modules after `MPI_Init` was frozen for 1.1 s in place of 0.5 s
with 30 directories, and for about 2.6 s in place of 1.2 s with 150. With one directory there was no difference.

**Test.** `limits/library-that-came-with-another`. `limits/library-without-start-files` failed until the end below.

**Ended.** A library among the user's local files travels, however it was loaded: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** The fixer of an earlier bug, by reading.
