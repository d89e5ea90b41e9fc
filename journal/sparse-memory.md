# Memory that is allocated but not used

## Untouched arrays

Fortran models allocate arrays for the worst case and fill a part. Four arrays of a third of the machine's memory each
made a drain abort with `cannot map 180301185024 bytes`. The kernel's default rule refuses one call that asks for more than
memory and swap. It had allowed the four calls, and joined their mappings into one.

| Option | Result |
|---|---|
| Map with `MAP_NORESERVE` | The flag stays, so the mapping differs from its original and joins no later neighbour. Not built |
| **Map without access, and make it writable in steps of half the machine's memory** | Chosen. The steps join, and the flags are the original's |

With `vm.overcommit_memory=2` the destination can still refuse, before the commit. The error names that setting.

## Heaps with holes

Allocators give pages back with `MADV_DONTNEED`. With transparent huge pages, a rank with 149 MiB in a heap of 1 GiB arrived
with 1,027 MiB, because the first write to each block of 2 MiB allocated the whole block. The destination had booked 149.

| Option | Result |
|---|---|
| Drop the holes after the copy | The peak is the same, and can kill a neighbour. Not built |
| `MADV_NOHUGEPAGE` during the copy | No advice returns a mapping to the default, so its flags would change. Not built |
| Switch huge pages off for the whole copy | Full blocks lose theirs, and the copy takes 512 times the faults. Not built |
| **Give each sparse block a page table first** | Chosen (`memory/sparse_blocks.h`). The kernel allocates a huge page only where there is none |

The source lists the blocks that have holes. The destination switches huge pages off for the process, reads one byte of each such
block, and switches them on again. A read allocates no page and overwrites nothing that a pre-copy has sent. A rank without
such blocks pays for one empty message.

## Holes in shared memory

Python's `mmap.mmap(-1, size)` and an MPI window in a deleted file are shared memory with no descriptor. The source can read it only
through the mapping, and reading a hole allocates it. A large unused one was booked whole, and filled at the source even by a move that aborted.

| Option | Result |
|---|---|
| `SEEK_HOLE` on `/proc/PID/map_files` | Opening that needs a capability in the first user namespace |
| `pagemap` | It shows only what this mapping has touched. A page that a child wrote, or that `MADV_DONTNEED` unmapped, would be lost |
| **`mincore` in the frozen process** | Chosen (`memory/shared_holes.h`). It looks in the file |

`mincore` cannot tell a hole from a page in swap. So the source reads `smaps` again afterwards if the host has anything in swap, and
copies all of a mapping that has a page there.

## A count of zero in smaps proves nothing

The source searched a mapping for pages only if `smaps` counted some. In the lab, one of the first few moves ended in a crash
inside `dlclose`, at address -0x2a4. That is where glibc's walk over its list of threads arrives from a null link, so a thread's stack had come as zeros.

**Wrong guesses:** the failed `mmap` of hugetlb pages in that test, and the new page tables of sparse blocks. Eight more runs of the test passed.
A second crash had a stack whose top was aligned to 2 MiB, and so could be a single huge page. Debian's kernel 6.1 leaves such a page out of `smaps`
while it is inaccessible, and NUMA balancing makes pages inaccessible all the time. With `mprotect` in its place the loss happens on every move.
No machine with one node or a newer kernel could have shown it.

Every anonymous mapping that is large enough for a huge page is now searched. With `PAGEMAP_SCAN` an empty one costs one call. Older kernels
read 2 MB of `pagemap` for each GiB of address space, which took 0.35 ms here: a reserve of a TiB lengthens their freeze by 0.35 s. Trusting `smaps` by the kernel's version was rejected, since distributions port such changes back.
The booking takes the kernel's running total, `RssAnon`, if that is larger than the sum from `smaps`.
