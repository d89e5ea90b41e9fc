# Which process is the rank

## The problem

Every process of a rank inherits libferry.so and ferry's variables, and whichever called `MPI_Init` counted as the rank. Six bugs had that cause:
[a serial tool joined or stopped the job](bugs/serial-tool-joins-the-job.md), [a tool with a stub was refused](bugs/helper-with-stub-mpi.md), a tool without MPI found ferry's `MPI_Init`,
[a module's calls to its stub reached the true MPI](bugs/stub-frees-communicator.md), and [a step that a rank had started](bugs/srun-within-a-rank.md) looked for ferry's agent.
Each earlier fix had added a refusal or a guess, such as "its parent is process 1".

## The rule

The rank is the process that starts a true MPI with its launcher's variables. That is decided once, by the first of `MPI_Init`, `MPI_Session_init` and `MPI_T_init_thread`.

We had guessed that one list of variables would do for Open MPI. Under Open MPI 4's own `mpirun`, with two ranks:

| The wrapper removes | The tool |
|---|---|
| `OMPI_*`, or both kinds | Runs alone |
| Only `PMIX_*`, or only `PMIX_RANK` | Fails in `MPI_Init` |

Open MPI 5 goes by `PMIX_*` instead, and runs alone without them (the control run of `mpi/tool-lacks-only-pmix`). So each series has its own rule.
Where `mpirun` would fail, ferry first ran the tool alone, since that seemed plainly meant. That was wrong: ranks whose wrapper unset only `PMIX_RANK` each ran as a job of one rank, with status 0.
Such a program is now stopped by name (`mpi/ranks-lack-only-pmix-rank`). Open MPI 5 without only `OMPI_*` is refused too: it would have to join the job without ferry's settings.
Under its own `mpirun` two such tools joined each other, and both printed 7600 with status 0, where tools that run alone print 5050 and 10100.
ferry serves PMIx within the process and set no variable for it, so nothing showed their removal. It now sets one, `PMIX_FERRY_SERVER`.

## How a tool runs alone

Only the last option was built.

| Option | Why not |
|---|---|
| An endpoint without an agent | The tool would run on ferry's windows and collectives, with a second start-up path through the engine |
| Start the tool again without the library | In `MPI_Init` it may have done work already, and at its start nothing says that it will use MPI. Its files would also go unseen in a move |
| A flag that each wrapper tests | There are hundreds, and each would have to be right |
| **Withdraw the wrappers** | Chosen. Their symbols are hidden from the loader, and each reference that is already bound is pointed at the library. The wrappers of the C library stay |

ferry's settings of MPI are undone from the record that submitted jobs already use. Open MPI 4 is told to start no daemon, since that would inherit ferry's `PMIx_*` functions.
So such a tool cannot call `MPI_Comm_spawn`.

## Stubs

A wrapper cannot tell whose call it has got, so a library's calls are bound to its stub as it is loaded. An earlier attempt looked only at that library's own dependencies, and gave a wrong sum,
because the loader searches the scope of the module that was opened. That scope is now computed from the `DT_NEEDED` entries: the module is the earliest loaded object that needs the library.
To ask the loader takes a `dlopen` of the module, which would run its constructors before those of what it needs.
A call is bound to the first definition in that scope, unless that object needs a true MPI, as a profiling tool does. This replaced the special treatment of `MPI_Init` and `MPI_Finalize`.

A stub in the rank's own command used to be refused, because each rank then runs as a job of its own. That could not be told from a wrapper that ends with `exec TOOL`. `mpirun` runs both, and now ferry does.

## Calls that must seem absent

A program that began without MPI finds no `MPI_Init` by `dlsym` until its first `dlopen`, which may bring one. One that can call `dlmopen` is left out, since that call passes no wrapper; the first version broke it. Hiding all wrappers would cost two `mprotect` calls for each, in every shell; only the four that start MPI are hidden.
After a `dlopen` the program finds them, and one that then calls `MPI_Init` without an MPI is stopped by name.

The same hiding serves `pidfd_spawn`, `pidfd_spawnp` and `openat2`, which only newer C libraries have. Rust's library asks whether `pidfd_spawnp` exists, so a wrapper that always showed would break it on older systems.
They are tested with a library that stands in for such a C library (`mpi/newer-calls-of-c-library`).
`pidfd_spawnp` was also tried once with conda-forge's glibc 2.39, where a child with an empty environment lacked the library before and has it now. No true `openat2` was tried.

## What stays refused

An MPI that is [started through its handle](bugs/mpi-by-handle.md) passes no wrapper, so there is no moment at which to decide. Behind `env -i` a tool cannot be told from a model that has lost its launcher.
