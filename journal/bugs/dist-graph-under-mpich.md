# Under MPICH, `MPI_Dist_graph_create` can give a rank wrong neighbours

**Symptom.** With no move, a rank that names itself as a neighbour can have four sources for three, with status 0. MPICH 5.0.2 does the same between nodes under its own `mpiexec`.
Under ferry it happens within one node too. Intel MPI is right.

**Cause.** MPICH takes the size of a list of edges from a probe of any source, and then receives from any source again. A rank's messages to itself seem to take another
queue than those through the provider, so the receive can get another message than the probe saw. The first was read in the source of an earlier MPICH; the second was not traced.

**Fix.** Under MPICH, a wrapper sends each edge to its two ends by `MPI_Alltoallv`, and calls `MPI_Dist_graph_create_adjacent`. Neighbours come in the order of the ranks that named them.
Invalid arguments go to MPICH's own call. More cells for MPICH's own queue, injection, and `MPIR_CVAR_CH4_SHM_ENABLE=0` had been tried, and each still failed 3 of 3 runs.

**Cost.** Two exchanges among all ranks for each call; not measured.

**Test.** `mpi/dist-graph-under-mpich` and `mpi/dist-graph-edges-under-mpich`.

**Found by.** A tester of client libraries, with mpi4py's own tests.
