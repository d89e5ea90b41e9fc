# Freed requests of MPI_Rput leaked

**Symptom.** Under MPICH, 300,000 of them took 191 MiB.

**Cause.** Only MPICH's poll completed such a request, and it polls none that is freed.

**Fix.** `MPI_Request_free` looks the request up, and completes it first. The first attempt did that from the request's own destructor, and freed nothing.

**Cost.** A table entry for each open request.

**Test.** `mpi/freed-rput-requests-leak`.

**Found by.** An independent tester (a model).
