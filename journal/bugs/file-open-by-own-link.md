# `MPI_File_open` hung if ranks reached the file through different directories

**Symptom.** Under Open MPI, on one node and with no move. A name of 235 letters did the same.

**Cause.** Each rank derives the name of the shared pointer's lock file from its own path. One that cannot open it skips the library's barrier.

**Fix.** Such ranks of one group have [their lock file in `/dev/shm`](read-ordered-in-read-only-directory.md).

**Cost.** One `stat` in each open.

**Test.** `mpi/file-open-by-own-link`, `mpi/file-open-with-long-name`.

**Found by.** An independent tester (a model).
