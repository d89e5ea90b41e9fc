# A library that dlopen had found by a search was not compared

**Symptom.** A rank or its helper loaded `libphysics.so` through `LD_LIBRARY_PATH`, from the node's own disk, and closed it or ended. After a move it loaded the spare's other version, and the job exited 0.

**Cause.** `dlopen` noted only names with a slash. The [wrapper of `dlclose`](interpreter-not-compared.md) was not in `exports.map`, so it never ran, and no test needed it.

**Fix.** `dlopen` notes the name in each directory that the loader will search. `dlclose`, now exported, and the end of a program note all that is loaded, so also the libraries that came with another.
Those are [now noted at once](library-that-came-with-another.md).

**Cost.** A few system calls for each directory of the search, and for each loaded library outside the system's directories; not measured.

**Test.** `limits/closed-library-not-compared`, `limits/library-found-by-search`, `limits/library-found-by-helpers-search`.

**Found by.** A tester of the MPI layer, and one of recent fixes.
