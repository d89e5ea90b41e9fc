# What the fixes cost

The fixes in [bugs](bugs/README.md) add about 0.2 s to the progress that a drain of the main row loses. No standing cost has moved by more than
it varies between runs. Each bug's file has its own costs, the moves that it now refuses, and the formats that it has changed.

0432b01, before the fixes, and c66dc18e took three turns each on an idle machine with 32 cores of an AMD EPYC. All runs are here.
The fixes after c66dc18e have not been measured. Among them are the sync of a drained node's mounts, and more work at each program's start.

    bench/run --short main
    bench/run latency allreduce bandwidth generator ocean --turns 5 --links 10

## A drain

Four ranks of 1.5 GB move at 10 Gbit/s, three times in each turn. A raw copy takes 5.0 to 5.1 s.

| In seconds: median, and range of 9 drains | Before | After |
|---|---|---|
| Progress lost | 1.64, 1.48 to 1.85 | 1.83, 1.66 to 1.94 |
| Longest stall | 1.39, 1.36 to 1.45 | 1.42, 1.39 to 1.45 |
| Until the node is empty | 7.5, 7.1 to 9.2 | 7.8, 7.5 to 8.4 |

These ranks write next to nothing, so the row does not show the time that syncing large files takes.

## With no drain

Each figure is a turn's median ratio to `mpirun`, over 5 rounds. For bandwidth more is better.

| | Before | After |
|---|---|---|
| 8-byte latency, within a node | 1.15, 1.05, 1.05 | 1.04, 1.07, 1.11 |
| The same across nodes | 0.90, 0.87, 0.87 | 0.89, 0.88, 0.91 |
| 8-byte allreduce, within a node | 1.37, 1.39, 1.28 | 1.29, 1.30, 1.29 |
| The same across nodes | 0.91, 0.94, 0.92 | 0.92, 0.96, 0.95 |
| Bandwidth at 1 MiB, within a node | 0.92, 1.00, 0.95 | 0.78, 1.25, 0.65 |
| The same across nodes | 1.00, 1.00, 1.00 | 1.00, 0.99, 1.01 |
| Step of the generator, within a node | 0.98, 0.97, 0.97 | 0.98, 0.97, 0.97 |
| The same across nodes | 0.89, 0.93, 0.91 | 0.90, 0.88, 0.93 |
| Step of the ocean model, within a node | 0.97, 0.96, 0.79 | 0.83, 0.85, 0.97 |
| The same across nodes | 0.88, 0.89, 0.92 | 0.92, 0.91, 0.92 |

Bandwidth within a node may have fallen. Its single rounds ranged from 0.42 to 2.43 after the fixes, so these runs cannot tell.
