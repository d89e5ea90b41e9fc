# `MPI_File_open` of another rank's temporary file hangs if the job sets no `TMPDIR`

**Symptom.** In a job of one node, rank 0 made a temporary file and all ranks opened it with MPI-IO. Open MPI 4 and 5 hung, and MPICH returned an error. Under `mpirun` that works.

**Cause.** The `TMPDIR` that ferry supplies is [each rank's own](shared-file-in-tmpdir.md). So the open fails on all ranks but one, as it would between real nodes, and Open MPI does not recover from that.

**Fix.** None was tried. A job that sets `TMPDIR` works.

**Cost.** None.

**Test.** `process/mpi-file-in-supplied-tmpdir`, which is expected to fail.

**Found by.** A tester of real programs.
