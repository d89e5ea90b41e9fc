# Programs built for MPI 5's standard ABI crashed or answered wrongly

**Symptom.** With no move, `MPI_Dist_graph_create` crashed, `MPI_Comm_split_type` left each rank alone, a shared window shared nothing, and a put never arrived while its target was outside MPI.

**Cause.** ferry knew two ABIs. With the third it left windows and collectives to a library that believes each rank alone, and still took over one call with MPICH's constants.

**Fix.** A third table of constants. Those that stood in five other files have moved into it.

The first attempt crashed in every program: both libraries call `MPII_Comm_set_attr` with their inner handles, whatever the ABI. Intel's has no `MPIX_Grequest_start`, and a plain generalised request cannot be completed from within the library's progress. So `MPI_Rput` and its kin complete before they return.

**Cost.** Under that ABI, a request-based access between nodes does not overlap with computing.

**Test.** `mpi/abi-dist-graph-crashes`, `mpi/abi-shared-window`, `mpi/abi-put-needs-target`. The system tests of windows, shared windows and collectives also run under both libraries' standard ABI.

**Found by.** An independent tester (a model).
