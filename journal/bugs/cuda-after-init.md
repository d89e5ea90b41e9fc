# A program that started CUDA after MPI crashed

**Symptom.** Under MPICH, `MPI_Allreduce` of device memory ended with 139, and so did a message.

**Cause.** ferry looked for the driver once, at the end of `MPI_Init`.

**Fix.** After each `dlopen`, the next MPI call with a buffer looks again. Another thread's `dlopen` may not have ended by then, so once one has named the driver, every such call looks until it is there.

**Cost.** A test of one flag in each such call. A program that asks for the driver and does not get it pays for a lock and a look at the loader's count in each.

**Test.** `gpu/cuda-after-init-under-mpich`.

**Found by.** An independent tester (a model).
