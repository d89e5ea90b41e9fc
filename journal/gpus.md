# Moving CUDA ranks

## The problem

Over half of the largest machines have accelerators, and ferry refused every rank that had one open. A device pointer in an MPI call crashed the rank even when nothing moved.

## The method

NVIDIA's driver can lock a process, put its device memory into its host memory and release the GPU, and later undo that. In between the process is an ordinary one.
A prototype of 209 lines used those calls on an H200 with driver 580. A stencil, cuBLAS, graphs, pinned memory, PyTorch, CuPy and JAX ended with the bits of undisturbed runs.
All its moves were between stand-in nodes, onto the same GPU. These are its rough times, from one or two runs:

| Device memory | Checkpoint | Restore | The rest, over loopback | Stall |
|---|---|---|---|---|
| 1 GiB | 0.8 s | 0.4 s | 0.2 s | 1.5 s |
| 8 GiB | 4.4 s | 1.3 s | 1.0 s | 6.8 s |
| 32 GiB | 16.7 s | 5.3 s | 3.7 s | 25.7 s |

| Option | Rough figure for 8 GiB | Verdict |
|---|---|---|
| The driver's copy | 6.0 to 6.4 s out and in | Chosen: it knows every kind of CUDA state |
| The same, with huge pages for its buffer | 4.1 to 4.3 s | Chosen too |
| An interposer with a copy of its own | A stall of 5.6 s, or 2.1 s if a pre-copy finds nine tenths unchanged | It must wrap every allocation and gate every call |
| Streaming from GPU to GPU | 0.37 s for the copy alone, on 8 threads | It needs the same interposer |
| The roofline, pinned copies over PCIe | 0.31 s | |

## Decisions

**A child process makes the calls.** A driver that hangs or crashes would otherwise take the agent along, and with it every rank of the node. `ferry-gpu` ends when its socket closes.
An agent that dies leaves no rank locked, because its keepers end its ranks.

**A thread sees each checkpoint through.** A call cannot be taken back, so killing the helper after a time limit could leave the rank checkpointed with nobody to restore it.
The move gives up, and the thread waits on, restores by the state that the driver reports, and only then lets another move begin.
The first draft restored after any failure. With a driver that lacks the calls, that restore fails too, and a healthy rank would have been killed. Now only a process that may have been locked is restored.

**The restore comes before the vote.** Only the driver's own thread runs for it, with all signals blocked, and is stopped again afterwards. So a failure is an ordinary abort.

**GPUs keep their numbers.** Choosing any free GPU would place more ranks, but the rank's `CUDA_VISIBLE_DEVICES` would then be false for its children, and the program has copies of it that nobody can find.
Device memory is booked in the agent, by UUID. The root knows nothing of GPUs: a destination that does not fit refuses, and the drain tries the next. That needs no change to the protocol, and costs one round for each such node.

**The source keeps its booking until the commit,** because the driver cannot repeat a restore that has run out of memory. The booking binds only that agent.
Ballast on the GPU would also hold off outsiders, but not between the checkpoint and its own allocation. It would also need a context, which a GPU in exclusive mode denies. It was not built.

**Huge pages come by ptrace.** The prototype wrapped `mmap`, which every job would pay for. The helper traces the driver's thread for the length of the checkpoint.
At a large anonymous mapping it takes `MAP_POPULATE` away, has the thread call `madvise`, and faults the pages in from eight threads.

**NCCL is known by its listener.** PyTorch always loads the library, so its mapping proves nothing.

## Device pointers

The prototype switched Open MPI 5's remote reads off whenever the driver was loaded. That would slow jobs that use no GPU, on every node that has one. Instead a read into device memory goes through a copy.
Open MPI's `cuda` component for collectives was not used either. ferry's own collectives must take the same path on all ranks, whatever memory each has, so reductions work on copies in host memory.
Open MPI 4 starts its support for CUDA only from its own transports, so ferry's component now does that.

In a rough trial of the prototype, the two copies through host memory took 12 µs for 8 bytes and 53 µs for 1 MiB.

MPICH packs and copies in many places that ferry never sees, and PyPI's build has no CUDA to test with. So device pointers stop the job there.
A handler for `SIGSEGV`, which exists only if the driver is loaded at `MPI_Init`, explains the faults that no check catches.

## Slurm

Unsetting `SLURM_GPUS_PER_TASK` for the agents' step was not enough: the controller gives a step the job's value, and each agent got one GPU. The step now asks for the node's number.

That first broke `--gres=none` in such a job, since srun refuses the two together. A step with its own `--gres` now gets no number.
We also believed that a job's `--gpus` needed nothing. With `--gpus=4` on two nodes, Slurm gave the agents' step one GPU on the first node and two on the second, where srun's four tasks saw two on each.
The step now asks for the number there too, if all nodes have the same. With `--gpus=3` one GPU still stays unused, since one step can name only one number for its nodes. A step for each number has not been tried.

## What a second reader (a model) tried on the stand-in

| Trial | Result |
|---|---|
| The driver loaded, beside Fortran's handler, Python's `faulthandler` (enabled before and after `MPI_Init`, a stack overflow, `kill`) and a JVM's null checks and stack overflows | The same status and output as 0.3.0 |
| 22 more uses of device pointers under Open MPI 4 and 5, from 8 bytes to 512 KiB: other modes of sending, persistent and matched receives, collectives in place, scans | Right on three ranks. On one rank under Open MPI 5, `MPI_Bsend` and `MPI_Sendrecv_replace` stop the job with the explanation. Under `mpirun` the second crashes, but the first works; why is not known |
| 12 drains of a job that passes device pointers, under each of the two | Right |
| SIGINT to the command, SIGTERM to the job, SIGKILL to the rank, and the program's end, each during a checkpoint and during a restore | No hang, and the right status |
| A process without CUDA that has NCCL loaded and listens on a port, as PyTorch on CPUs may | It was refused as a user of NCCL. That sign now counts only once CUDA has started |
| Two steps at once, each with `--gpus-per-task=1` | Both get GPU 0, since the agents' steps overlap. That is open |

## The trials of this code on a real GPU

None has run yet, since no machine with a GPU could be had. Four later requests for one, in the course of 70 minutes, failed too.
Of the trials, only the child process and the device pointers can be rehearsed on the stand-in, where they pass. The stencil and the frameworks need CUDA's runtime, so those trials may have faults of their own.

So the part is off unless the job has `FERRY_MOVE_GPUS=1`. The signs of managed memory, IPC and MPS in `src/image/gpu/signs.cpp`,
and the flags of the driver's buffer, have been checked only against the stand-in, which was written from the same beliefs. What huge pages gain in this form is not measured.
