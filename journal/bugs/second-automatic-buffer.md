# MPI_Bsend hung after another automatic buffer was detached

**Symptom.** With no move, it waited for its receiver although its communicator had `MPI_BUFFER_AUTOMATIC`.

**Cause.** ferry kept the attached buffers by address, which all automatic ones share.

**Fix.** It keeps them by communicator, session or process.

**Cost.** None.

**Test.** `mpi/second-automatic-buffer`.

**Found by.** An independent tester (a model).
