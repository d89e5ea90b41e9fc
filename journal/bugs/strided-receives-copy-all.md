# Strided receives kept a copy of all their data

**Symptom.** Under Open MPI 4, 64 receives of 4 MiB into a matrix's columns took 256 MiB more. Under `mpirun` they take 3.

**Cause.** A message lands in a packed buffer, which lasted as long as its request.

**Fix.** While such buffers have over 16 MiB in all, each gives its pages back when its transfer ends.

Messages that land while the program does not poll still wait whole, and each open strided send holds two pieces.

**Cost.** Beyond those 16 MiB, a fault for each page in each transfer.

**Test.** `mpi/strided-receives-copy-all`.

**Found by.** An independent tester (a model).
