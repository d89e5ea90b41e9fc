# Harmless locks barred a drain

**Symptom.** Ranks that had read an HDF5 file on FUSE could not be parted, nor could those that had only opened an MPI-IO file there. A rank that had locked 135,000 input files could not move at all.

**Cause.** [The fix](local-lock-parted.md) counted shared locks on FUSE, and took one note for each locked local file.

**Fix.** On FUSE one of the two must have used an exclusive lock, other than Open MPI's trial in `MPI_File_open`. Within a tree, the note is the directory's.

**Cost.** None.

**Test.** `process/fuse-readers-bar-drain`, `process/mpi-io-on-fuse-parted`, `process/many-locked-inputs`.

**Found by.** A tester of recent fixes, and the audit.
