# closefrom after MPI_Finalize ended the job of a rank that had no free descriptor

**Symptom.** The job stopped with 125, "has lost its agent".

**Cause.** ferry lists the open descriptors to [keep its own](closing-after-finalize.md), and the listing needs one.

**Fix.** It first closes the lowest of the range that is not its own.

**Cost.** None.

**Test.** `mpi/closefrom-full`.

**Found by.** A tester of recent fixes.
