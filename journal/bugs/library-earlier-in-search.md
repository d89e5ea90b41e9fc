# After a move, a helper got another library from a directory that is searched first

**Symptom.** Only the spare had a newer version of a library, in an earlier directory of `LD_LIBRARY_PATH` or in `glibc-hwcaps`. The drain succeeded, the result changed, and the job ended with 0.

**Cause.** For the libraries that a program is linked to, ferry noted only the file that was found. For `dlopen` it left out the subdirectories of `glibc-hwcaps`.

**Fix.** As a program starts, it notes each library's name in the directories that the loader searches before. Both lists have those subdirectories.

**Cost.** At each program's start, four lookups for each library and each earlier directory outside the system's. `dlopen` looks at four times as many paths.

**Test.** `limits/library-earlier-in-search`, also with `HOW=hwcaps`.

**Found by.** A tester of recent fixes.
