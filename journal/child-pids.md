# The pids of a rank's children

Each rank has a pid namespace, so that its pid survives a move. Each namespace numbered new threads and
processes from 2, so the first shell of every rank had the same pid, and ranks read each other's `tmp.$$`.
On one host under mpirun no two live processes share a pid.

Options, only reasoned about:
- One namespace for all ranks of a node. A rank's thread ids may then be taken where it arrives, and a move
  would be refused by chance.
- Choose each child's pid with `clone3`'s `set_tid`. That needs a capability that ranks must not have, and a
  hook in every way to fork, static programs included.
- Start each namespace's counter, `ns_last_pid`, at a different place. Chosen: one write by the keeper, and no cost
  for a fork.

The pids that the ranks themselves leave free are cut into equal ranges, a power of two of them.

| `pid_max` | 4 ranks | 2,048 ranks | 16,384 ranks |
|---|---|---|---|
| 4,194,304 | 1,048,500 | 2,046 | 254 |
| 32,768 | 8,116 | 14 | under 1 |

Ranks take the ranges in bit-reversed order. Neighbours, which start on one node, are then far apart: 128 consecutive
ranks keep 125 pids between them even in the last case. A limit between the two usual ones follows the number of CPUs, and may differ
between the hosts of a job, so it counts as 32,768. Where a range would have under 1,000 pids, they are now [cut otherwise](bugs/pid-ranges-overlap.md).

The kernel has no lower bound for a namespace. So the preloaded library looks at the counter before it starts a child, and has
the keeper [set it back](bugs/pid-range-used-up.md) before it leaves the range.

## Static programs

A static program does not ask. In `limits/pids-of-static-program` its children ran on into the next rank's range, and the job exited 0.

| Option | Why not |
|---|---|
| A `pid_max` for each namespace, from Linux 6.14 | At the limit the kernel goes on from 300, in every rank alike. And the ranges are small only on older kernels |
| One namespace for the ranks of a node | A rank could no longer move alone, or join another node's |
| A seccomp filter or ptrace, to see each fork | A filter cannot be taken along, and a tracer keeps debuggers out |
| Process accounting, or perf events | The first needs root, and many sites forbid the second |
| The keeper looks by itself, and stops the job if that was too late | Chosen |

The last eighth of a range is now a reserve. The counter is set back when it gets there: on request as before, and whenever the keeper looks. It looks often enough for 20,000 children a second,
but at most ten times a second. That is every 6.5 s for 4 ranks with the large `pid_max`. It also looks when the rank ends or moves. If the counter is then beyond the range, the job stops with 125 and names the `sysctl`.
So a collision is not prevented in every case, but the job does not end with 0 after one. A rank that started alone on its node is not watched.

The keeper cannot tell afterwards whether a thread or a process took a pid. Threads were free to run beyond the range, which would now have stopped the job. So `pthread_create` asks too.
On a busy machine, to start and join a thread took 22 to 37 µs before, and 28 to 108 µs with that, in three runs each.

A rank with more live threads than its range has pids must give them ids beyond it, and is not stopped for that. A child that it starts just then gets such a pid as well, which [stops the job](rare-wrong-results.md#pids).
That needs a `pid_max` of 32,768, and over 200 threads in one of 128 ranks.

## Moves

`set_tid` does not advance the counter, so a rebuilt process began at 2 again. With the ranges alone, 5 ranks that ran 20 shells before
a move and 20 after had 125 different pids among 205. The image now carries the counter. Only a process inside the
namespace can read or write it, so the agent asks the keeper.

Thread ids can now exceed 32,768, which a destination with that `pid_max` cannot give. It refuses while it prepares, and
names the `sysctl`. Only a unit test with a forged id has met that refusal: since Linux 6.14 a new namespace has the largest limit whatever the host's.
