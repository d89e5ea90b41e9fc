# A scatter of an uncommitted type ended the job

**Symptom.** Under Open MPI, which lets that pass, it aborted "in MPI_Pack".

**Cause.** ferry's check of the datatype called the communicator's error handler.

**Fix.** ferry commits the type, as it does a receive's.

**Cost.** None.

**Test.** `mpi/scatter-of-uncommitted-type`.

**Found by.** An independent tester (a model).
