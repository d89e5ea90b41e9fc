# What the fixes cost

With the fixes in [bugs](bugs/README.md), a drain of the main row loses as much progress as before: 1.83 s against 1.82 s.

**What got slower.** With a tenth of the state rewritten, the node is empty after 10.4 s in place of 9.8 s, and the longest stall is 0.34 s in place of 0.32 s.
The main row's worst drain lost 1.99 s in place of 1.94 s. With no drain, an allreduce takes 1.22 times as long as under `mpirun` within a node, in place of 1.17,
and 0.98 times across nodes, in place of 0.95. The ocean model's step within a node takes 0.96 of `mpirun`'s, in place of 0.86.
In each case the ranges before and after overlap, so these runs cannot tell a cost from noise.

**Refusals and formats.** [Some moves that worked are now refused](new-refusals.md). `wire_version` is now 52, and was 45 at 0432b01,
so the two builds do not talk to each other. Each bug's file has its own costs, and the formats that it has changed.

## The runs

0432b01, before the fixes, and 8f4d5d8a took three turns each on a virtual machine that ran nothing else, with 32 cores of an AMD EPYC,
Linux 6.18 and Open MPI 4.1.4. All turns are here, and every job gave `mpirun`'s answer. The fixes after 8f4d5d8a have not been measured, nor has the time that a job takes to start.

    bench/run --short main tenth
    bench/run latency allreduce bandwidth generator ocean --turns 5 --links 10

An older measurement, of c66dc18e, gave 1.83 s (1.66 to 1.94) for the main row against 1.64 s (1.48 to 1.85) for 0432b01.
That gap did not come back: this time 0432b01 itself lost 1.82 s.

## A drain

Four ranks of 1.5 GB move at 10 Gbit/s, three times in each turn. A raw copy takes 5.0 to 5.1 s.

| In seconds: median, and range of 9 drains | Before | After |
|---|---|---|
| All rewritten (`main`): progress lost | 1.82, 1.71 to 1.94 | 1.83, 1.51 to 1.99 |
| Longest stall | 1.42, 1.37 to 1.50 | 1.39, 1.33 to 1.43 |
| Until the node is empty | 7.5, 7.3 to 10.7 | 7.5, 7.4 to 7.9 |
| A tenth rewritten (`tenth`): progress lost | 1.07, 0.56 to 1.52 | 1.03, 0.61 to 1.39 |
| Longest stall | 0.32, 0.28 to 0.35 | 0.34, 0.30 to 0.38 |
| Until the node is empty | 9.8, 7.7 to 10.4 | 10.4, 9.7 to 10.7 |

Each drain, as progress lost / longest stall / until the node is empty:

| Row and turn | Before | After |
|---|---|---|
| `main`, 1 | 1.87/1.45/10.7, 1.75/1.43/7.4, 1.83/1.40/7.4 | 1.85/1.43/7.5, 1.70/1.38/7.4, 1.79/1.41/7.4 |
| `main`, 2 | 1.82/1.42/7.5, 1.71/1.40/7.4, 1.88/1.38/7.3 | 1.84/1.38/7.9, 1.76/1.37/7.4, 1.83/1.41/7.5 |
| `main`, 3 | 1.94/1.50/8.0, 1.80/1.44/7.8, 1.75/1.37/7.5 | 1.51/1.39/7.9, 1.99/1.33/7.8, 1.87/1.39/7.6 |
| `tenth`, 1 | 0.80/0.34/10.1, 0.80/0.33/9.8, 0.69/0.28/10.4 | 1.17/0.32/10.4, 1.34/0.35/10.1, 1.39/0.32/9.7 |
| `tenth`, 2 | 1.07/0.33/10.1, 0.56/0.32/7.8, 1.24/0.28/9.6 | 0.84/0.34/10.6, 1.24/0.38/9.8, 1.03/0.35/10.6 |
| `tenth`, 3 | 1.52/0.30/7.7, 1.20/0.35/9.7, 1.13/0.29/9.8 | 0.85/0.33/10.6, 0.77/0.35/9.9, 0.61/0.30/10.7 |

In every turn, both commits missed [the target](../bench/rows.py) for the median of `main`, and that for the worst drain of `tenth`.
The same measure with no drain gave -0.03 to 0.04 s in `main`, and -0.05 to 0.19 s in `tenth`.
These ranks write next to nothing to files, so the rows do not show the time that syncing large files takes.

## With no drain

Each figure is a turn's median ratio to `mpirun`, over 5 rounds. The worst of the 15 rounds is in brackets. Less is better, except for bandwidth.

| | Before | After |
|---|---|---|
| 8-byte latency, within a node | 1.01, 1.07, 1.16 (1.18) | 1.06, 1.11, 1.02 (1.21) |
| The same across nodes | 0.88, 0.88, 0.88 (0.93) | 0.88, 0.88, 0.88 (0.91) |
| 8-byte allreduce, within a node | 1.16, 1.17, 1.25 (1.54) | 1.22, 1.11, 1.25 (1.42) |
| The same across nodes | 0.98, 0.95, 0.92 (1.01) | 0.98, 1.00, 0.94 (1.03) |
| Bandwidth at 1 MiB, within a node | 0.97, 0.88, 0.87 (0.77) | 0.91, 0.92, 1.00 (0.85) |
| The same across nodes | 1.00, 1.00, 1.00 (1.00) | 1.00, 1.00, 1.00 (0.99) |
| Step of the generator, within a node | 0.97, 0.97, 0.96 (1.01) | 0.96, 0.97, 0.97 (1.00) |
| The same across nodes | 0.90, 0.91, 0.88 (0.95) | 0.88, 0.90, 0.90 (0.98) |
| Step of the ocean model, within a node | 0.78, 0.99, 0.86 (1.01) | 0.96, 0.97, 0.96 (1.02) |
| The same across nodes | 0.92, 0.93, 0.93 (0.97) | 0.88, 0.91, 0.89 (0.93) |

The ocean model's rounds within a node range from 0.74 to about 1.0 at both commits, so its median says little.

The second turn of 8f4d5d8a took 388 s, and the other five 231 to 244 s. In one of its rounds of the allreduce across nodes the ratio was 0.01:
`mpirun` took about a hundred times as long as ferry. That may be where the time went; we do not know the cause.

## From 0.2.0 to 04871996

    bench/run --short --drains 1 fine

The two commits ran in turn on an idle virtual machine with 32 cores of an AMD EPYC, three times each. All runs are here, in seconds and in their order.

| Commit | Progress lost | Longest stall | Until empty | Undisturbed step |
|---|---|---|---|---|
| d5b70119 | 6.33, 4.08, 3.72 | 3.90, 1.39, 1.38 | 9.7, 8.2, 7.5 | 0.00105, 0.00107, 0.00106 |
| 04871996 | 6.16, 3.88, 3.79 | 3.94, 1.39, 1.36 | 8.2, 8.1, 8.0 | 0.00107, 0.00106, 0.00107 |

No cost shows. In the first run both commits replayed one rank, and later three. This row has no local files, so it says nothing of their return.

## From 0.2.0 to d14f2c17

    bench/run --short --drains 1 main generator --turns 5 --links 10

The two commits ran in turn on the same kind of machine, three times each. All runs are here, in their order. Every job gave `mpirun`'s answer.

| | d5b70119 | d14f2c17 |
|---|---|---|
| `main`: progress lost, in s | 2.41, 1.79, 1.75 | 2.51, 1.79, 1.81 |
| Longest stall | 1.39, 1.37, 1.33 | 1.39, 1.37, 1.38 |
| Until the node is empty | 10.4, 7.2, 7.2 | 8.6, 7.4, 7.5 |
| With no drain, a step of the generator within a node, as a ratio to `mpirun`'s: the median of 5 rounds (worst) | 1.00 (1.02), 1.01 (1.07), 1.00 (1.02) | 1.01 (1.03), 1.00 (1.02), 1.01 (1.03) |
| The same across nodes | 0.93 (0.95), 0.93 (0.97), 0.92 (0.94) | 0.94 (0.98), 0.93 (0.95), 0.94 (0.97) |

The ranges overlap in each row. The node may be empty about 0.2 s later. The rows `latency` and `allreduce` were asked for too, but their program had not been built.
Later fixes are not measured. [The return of 100,000 files](merge-by-identity.md#what-it-costs) was timed only on an overloaded machine.
