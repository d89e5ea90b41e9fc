# Open MPI's shared file pointer read nothing in a read-only directory

**Symptom.** `MPI_File_read_ordered` left its buffer untouched, and the job ended with 0. Under `mpirun` it works on one node.

**Cause.** ferry turns off the component that keeps the pointer in the session directory. The other one needs a lock file beside the data.

**Fix.** If a rank cannot lock there and all are of one group, the lock file lies in `/dev/shm`, which moves with the group. The ranks first check that they see one file there; without that, a parted group hung (`mpi/open-after-parting`). Across nodes the call fails, as under `mpirun`, and so it does with `--independent-ranks`.

**Cost.** One small allgather in each `MPI_File_open`.

**Test.** `mpi/read-ordered-in-read-only-directory`.

**Found by.** An independent tester (a model).
