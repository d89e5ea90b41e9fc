# With `--same-everywhere /dev/shm`, an open MPI file barred a drain

**Symptom.** Ranks that had an MPI file of a read-only directory open could not move: the destination lacked `/dev/shm/mpi-file-pointer-*`. Release 0.2 had moved them.

**Cause.** [The shared pointer of such a file](read-ordered-in-read-only-directory.md) lay in `/dev/shm`, which was taken to travel.

**Fix.** If the launch leaves `/dev/shm` behind, the agent names `/tmp` or `/var/tmp` for it.
The first attempt removed the file's name once all ranks had it open. The move was still refused, since a file without a name travels only as one rank's own.

**Cost.** None. The move is still refused if all three directories are declared, or if only the drain declares the one in use.

**Test.** `mpi/open-input-beside-own-shm`.

**Found by.** An independent tester (a model).
