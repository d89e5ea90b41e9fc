# libfabric 2 read beyond the provider's structs

**Symptom.** valgrind showed reads of 32 bytes too many in `fi_dupinfo`, within `MPI_Init` of MPICH. No result was wrong, but MPI took whatever lay there for the provider's attributes.

**Cause.** The provider claims version 2.99, and allocated its structs at the sizes of the 1.17 headers.

**Fix.** Each gets 1 KiB of zeros behind it, which libfabric reads as absent features. To claim only the headers' version would make libfabric ignore the provider for a newer MPI.

**Cost.** 6 KiB for each answer.

**Test.** `mpi/valgrind-with-libfabric-2`.

**Found by.** A check of ferry's assumptions against others' sources (a model).
