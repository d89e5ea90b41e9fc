# Capturing a process

A rank must stop anywhere, move, and go on without noticing, as an ordinary user.

## From inside or from outside

The earlier prototype worked from inside: a preloaded library stopped the threads with a signal, and
a static restorer rebuilt the process (its figure: a median freeze of 1.8 ms for 0.2 MB). We planned
the same, and dropped it before writing any of it, for three reasons.

- A signal handler is not told which system call it interrupted. The prototype guessed the number
  from the code before the call, and relative timeouts would have started again at each move.
  ptrace gives the number, and the kernel's own verdict on restarting.
- A guest needs a thread, a descriptor that survives wrapper scripts, and code that may not call
  `malloc`. From outside, all of it is ordinary C++ in the agent.
- The agent needs leave to trace anyway, to read the rank's memory.

The price is that a rank under a debugger is refused, and that ptrace is tied to one thread of the
agent (`trace/tracer.h`).

Some state can only be read or set by the process itself. Injecting calls one by one costs two
switches between processes for each, and a small MPI rank has 200 mappings; on a node whose ranks
spin, a switch can cost a time slice (reasoned, not measured). So the agent maps 192 bytes of code
that work through a table of calls (`trace/stub.cpp`). That made the restorer unnecessary too. The
destination takes a fork of the keeper, which is already in the right namespaces with the right pid,
has it unmap all of itself, and fills it.

## Hiding the stop

| The thread was in | Left alone, it would see | What is done |
|---|---|---|
| `epoll_wait`, `sigtimedwait` | EINTR | The result becomes the kernel's "restart unless a handler runs", so a real signal still gives EINTR |
| a wait with a relative timeout | the whole timeout again | The call goes on in the stub with the time left. The deadline is on the thread's stack, and so moves with it |
| `write`, `writev`, `send`, `MSG_WAITALL` | a short count | The rest goes through the stub, which adds up the result |
| `restart_syscall`, after SIGSTOP and SIGCONT | EINTR on another kernel | The number is recovered from the code or the arguments: there are four candidates |
| the vDSO | a time made of two machines' clocks | It runs on until it has left |

Changing the timeout's register in place would have been shorter, but a system call keeps its
arguments' registers and compilers rely on that.

The kernel never tells how long a thread has already slept, so a ten-minute `usleep` that is first
moved after nine would take nineteen. `/proc/TID/sched` says when the thread last ran, but on a clock
of its CPU's own. `SleepWatch` reads that clock by running there, before the freeze. It errs only
towards sleeping longer.

Wrong guesses, found by the programs in `tests/programs/state`: that only `write` comes back short;
that timer slack does not matter; and that peeking at a socket has no effect. The last showed only
with two aborts before each of 40 moves: an empty datagram can be peeked at once.

Every thread had five seconds to stop, on the theory that only a dead file server takes longer. At a
load average of 3,300, three to five of eleven tests then failed in each run, with the thread
runnable but given no CPU. A runnable thread now has a minute.

## Clocks

A time namespace keeps the monotonic clocks going. Its offsets must be set before the process
exists, which is before the freeze, so the destination checks afterwards that it is not behind and
waits if it is. No namespace covers the time of day: skew up to a second is waited out, more is not
hidden. CPU time cannot be set at all, so libferry.so adds the earlier hosts' share in `clock`,
`clock_gettime`, `getrusage` and `times`, with the children's share and the other counters. A child starts without it.

## Cost

Both ends in one program, over socket pairs without TLS, on 32 cores at a load average of 57.
Medians in milliseconds; the last three columns are the freeze.

| Process | Moves | inspect | prepare | stop and capture | copy and rebuild | release |
|---|---|---|---|---|---|---|
| `cat` | 200 | 0.8 | 5.1 | 2.1 | 2.0 | 0.2 |
| Python with NumPy | 50 | 3.6 | 5.3 | 5.2 | 27 | 0.2 |
| Python, 1 TB mapped and one page of it used | 3 | 1.7 | 5.6 | 3.2 | 9.6 | 0.3 |
| Python with 1.5 GB, one stream | 3 | 60 | 72 | 60 | 2391 | 0.3 |
| the same, four streams | 3 | 58 | 6.2 | 55 | 878 | 0.3 |

A small Open MPI rank (1.6 MB sent) was frozen for 12 to 17 ms by `ferry move` under the same load.
A keeper has 150 KB of memory to itself.

The first version found pages by reading `pagemap`, which every kernel has. That is 2 GB of reading
for a terabyte of address space, so `PAGEMAP_SCAN` now comes first and `pagemap` is the fallback.

The 55 ms to capture 1.5 GB grows with memory, and nothing in that step but `smaps` walks the pages.
[Copying a rank's state](state-copy.md) goes on from here.

## What does not move

[Child processes](process-trees.md) were refused at first. Refused by name: foreign sockets and pipes, devices, System V memory, inotify,
io_uring, seccomp filters, a main thread that has ended. What is lost without a word is
[listed for users](../docs/limits.md#what-a-move-does-not-keep). Most of that list comes from one search by readers who
had not written the code, each entry with a run that showed it.

That search also found that a private mapping of a file that is gone, which went as plain memory, read as zeros after
`MADV_DONTNEED`, and lost everything if it was `PROT_NONE` at the freeze. Such pages are now read as far as the file goes. If none has been
written they fill a memfd, which is then mapped privately. With written pages we cannot be exact, as the file's own contents beneath
them are out of reach: a memfd would bring back the written page, which is wrong even for a file of zeros. So those stay plain memory.
The first version of that took any page that it could not read for the end of the file. Reading it again showed that an empty pool of huge
pages, or a stale file on NFS, would then have cost written pages further on. Those are now sought in the rest. Neither case could be run here.

It found more that was dropped, and now travels:

| State | How it is learnt | Refused |
|---|---|---|
| Guards | `PAGEMAP_SCAN`, but not of all memory, which would lengthen every freeze: of mappings that `smaps` marks `gu`, and for kernels without that mark, of those that look like stacks | In memory that is sent whole: the page beneath cannot be read |
| `mseal` | `sl` in `smaps`. Sealing comes last | |
| Scheduling policy | From outside. One that the agent has too is the node's, and stays | `SCHED_DEADLINE`, and a priority that the destination denies |

At first a destination whose kernel lacks guards or seals took the rank without them, since the C library may have set them unasked.
Now it [refuses, unless the user accepts that](comparing-mappings.md). NUMA policies stayed behind too, and [now move](numa.md).
A small rank's freeze (medians of 60 moves, three runs, on a shared machine) was 16.7 to 17.5 ms before, and 16.6 to 17.3 ms after.

`mlockall(MCL_FUTURE)` travelled too in 3d7175d, and was taken out again. ferry's own rings are made anew after a move, and were then locked:
a rank with 23 neighbours and a `ulimit -l` of 8 MiB ran out of memory, or hung, after a committed move. The rings could be mapped so as to escape
that, but not all else that a move allocates. To lose the setting costs a program some page faults; to keep it can cost the job.

The kernel counts written pages of a file in hugetlbfs apart from `Anonymous`, so a private mapping of
one, as libhugetlbfs makes for the heap, looked untouched. They are counted now. That was found by
reading and has not been run: no test machine had huge pages reserved.

Moves between different kernels are in scale.md. Moves between different CPUs are in common-cpu.md.
