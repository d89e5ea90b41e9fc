# Open MPI's shared file pointer

**Problem.** With 32 ranks on a node, `MPI_File_write_shared` took 20 times as long as under `mpirun`. There the pointer is in shared memory, which ranks cannot keep when they part.
Under ferry it is in a file, which each call locks, reads and writes.

**The bound.** Under `mpirun` a write of 256 bytes ends every 2.3 µs, and under ferry one ended every 46 µs. With a pointer in a file, five system calls or more run while the lock is held, so 1.15 is out of reach.

Commit da0b1a05 has three other ways to take the lock, and the next commit removes two. `bench/interfaces write-shared --mpi openmpi4`, three turns on 32 cores of an AMD EPYC:

| Way | µs for a write of each rank | Over `mpirun` |
|---|---|---|
| Open MPI's own: sleep for the lock | 1,460, 1,430, 1,520 | 20.7, 19.9, 21.1 |
| The same with `pread` and `pwrite`, and no seeks | 1,390, 1,430, 1,360 | 18.8, 20.5, 18.8 |
| **That, but look at the lock, and yield for 10 to 640 µs between looks** | 510, 505, 484 | 6.6, 7.2, 6.3 |
| Sleep between the looks | 560, 563, 533 | 7.9, 8.0, 7.5 |

With `mpirun` made to use the file too, the first row's ratio is 1.2 to 1.6. So most of the cost is the kernel's queue of sleepers. We had suspected ferry's gate before each lock.

The kept way gives up after 20 ms and calls the original, so no rank starves, and errors of the lock stay Open MPI's. That limit was added after these runs.

**Not built:** the pointer in a window, with one atomic addition for each call. That could come near `mpirun`, but each `MPI_File_open` would make a window, although few programs use the pointer.
