# After a move, a helper got another library from a run path that ferry had not noted

**Symptom.** Only the spare had another version of a library: in a directory of another library's run path, or in one that the source lacked. The drain succeeded, the result changed, and the job ended with 0.

**Cause.** ferry [noted the search](library-earlier-in-search.md) of the program, whichever object had needed the library, and none for what came with a `dlopen`. The loader does not report a list of which no directory exists.
And no note was made for a path whose directory was missing.

**Fix.** ferry asks the loader for the search of the first object that needs each library, at the start, at `dlclose` and at the exit. It reads the dropped lists from the objects and from `LD_LIBRARY_PATH`. Each path that was tried in vain [gets a note](unused-library-path-differs.md).

**Cost.** More lookups as a program starts and ends, which are not measured. A dropped list counts as the first that is searched.

**Test.** `limits/library-earlier-in-own-run-path`, `limits/library-in-dropped-path` and `limits/library-in-modules-dropped-path`.

**Found by.** The fixer of an earlier bug, by reading.
