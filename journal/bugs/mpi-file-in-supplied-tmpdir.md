# `MPI_File_open` of another rank's temporary file hangs if the job sets no `TMPDIR`

**Symptom.** In a job of one node, rank 0 made a temporary file and all ranks opened it with MPI-IO. Open MPI 4 and 5 hung, and MPICH returned an error. Under `mpirun` that works.

**Cause.** The `TMPDIR` that ferry supplied was [each rank's own](shared-file-in-tmpdir.md). So the open fails on all ranks but one, as it would between real nodes, and Open MPI does not recover from that.

**Fix.** ferry [makes no `TMPDIR`](../no-tmpdir.md). So the ranks that `MPI_Comm_split_type` joins find each other's temporary files too.

**Cost.** See that entry.

**Test.** `process/mpi-file-in-supplied-tmpdir`, `test_a_node_finds_its_leaders_temporary_file`.

**Found by.** A tester of real programs.
