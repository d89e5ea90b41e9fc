# What a drain of a full node costs

**A full node's first drain loses 4.58 s, where 73ba6eef lost 9.24. The target of 1.25 s is missed**, as are most of the others below. On a quieter host ff553b15 lost 3.90 s, and 73ba6eef 7.36. Every run is here, and each job that ended had the right answer.

The machines were virtual, with 32 cores of an AMD EPYC and Linux 6.18. The agents ran as root, which lets them raise their share of the cores. [An ordinary user's agent is slower](slices.md), and was not measured.
A cell is a drain's lost progress, its stall and the time until the node was empty, in seconds. Each is a job's first drain, unless stated: later ones find the ranks on huge pages.

    bench/run --build BUILD --short --drains N [--method stop-and-copy] ROW

## 73ba6eef and 088e368e in turn

Both ran under 088e368e's `bench/run`, with `--drains 1 full full-fast fine`. All 18 jobs ended, with the right digest and no aborted move.

| Row; target | Commit, method | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `full`; 1.25 s | Old: replay of 6, pre-copy of 9 | 9.58/3.57/21.4 | 7.93/3.66/13.9 | 9.24/3.56/18.2 |
| | New: replay of 14, pre-copy of 1 | 5.29/0.92/12.6 | 4.58/0.75/12.4 | 4.42/0.65/12.7 |
| | The raw copy before old; new | 5.20; 5.25 | 5.15; 5.06 | 5.63; 5.39 |
| `full-fast`; 1.0 s | Old: replay of 6, pre-copy of 9 | 5.52/1.56/10.7 | 6.02/1.56/12.8 | 5.11/1.37/10.6 |
| | New: stop-and-copy | 2.24/1.86/3.9 | 2.32/1.86/3.6 | 2.19/1.79/2.8 |
| | The raw copy before old; new | 7.83; 4.45 | 5.56; 4.80 | 4.96; 4.84 |
| `fine`; 2.3 s | Old: replay of 4 | 5.55/0.34/13.6 | 5.61/0.37/14.0 | 5.27/0.34/13.8 |
| | New: replay of 3, pre-copy of 1 | 4.10/1.42/7.9 | 3.73/1.39/7.6 | 3.70/1.40/7.7 |
| | The raw copy before old; new | 5.05; 5.04 | 5.03; 5.02 | 5.02; 5.21 |
| Seconds that the virtual CPUs together waited for the host's, in the run's seconds | Old | 10.57 in 76 | 6.59 in 70 | 1.22 in 71 |
| | New | 11.12 in 51 | 4.50 in 52 | 2.83 in 51 |

- `full` and `fine` lose 17% and 10% more than ff553b15 did below. The unchanged 73ba6eef loses 26% and 16% more than it did there, so the machine is the likely cause. The two newer commits did not take turns.
- In `full-fast` and `fine` the loss fell, but the stall grew.

The traces of the three new runs of `full`, from `samples.txt`. Each has the seconds lost; the command's return and the first bar's start, in ms after the command; and each bar's steps and ms.
[The README's plot](../docs/plots/drain.svg) is the second, drawn by `draw_steps` of `bench/plots.py` under another title.

    trace 5.287 12548 -2001 98 349 151 349 151 348 153 349 153 349 121 285 95 350 123 349 89 350 100 350 107 344 55 347 84 347 63 346 69 348 119 349 100 349 117 349 95 349 98 330 97 350 83 349 110 348 91 349 102 349 83 348 84 306 86 346 78 347 95 348 75 350 93 348 73 348 98 339 59 349 106 349 93 244 1 925 106 346 113 350 151 348 135 349 100 348 155 349 158 349 155 349 63 149
    trace 4.576 12387 -2002 95 349 160 349 159 349 160 348 162 349 146 349 87 349 138 348 139 350 133 349 128 346 72 348 110 345 77 349 127 348 93 348 124 348 106 349 104 348 121 349 97 348 126 348 103 348 109 324 100 347 95 348 111 347 98 350 120 347 90 348 102 332 83 349 87 349 118 348 87 348 110 349 79 350 110 349 42 133 1 752 127 349 154 349 97 346 117 350 152 348 155 350 96 217
    trace 4.421 12675 -2003 103 350 156 349 156 348 157 349 156 347 143 347 82 350 135 348 126 348 88 344 101 331 101 350 95 350 123 348 97 349 128 349 103 349 108 300 105 349 100 347 127 348 97 349 121 349 101 350 123 349 99 347 101 327 103 349 94 346 119 348 99 350 122 349 98 348 117 348 94 350 108 347 79 349 117 349 142 348 32 79 1 648 132 349 122 348 87 348 160 349 158 348 159 349 159 348 5 11

## 73ba6eef and ff553b15 in turn

| Row; target | Commit, method | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `full`; 1.25 s | Old: replay of 6 or 7, pre-copy of the rest | 10.81/3.39/25.1 | 6.72/2.66/11.1 | 7.36/3.48/13.8 |
| | New: replay of 14, pre-copy of 1 | 3.90/0.65/12.4 | 3.94/0.81/12.5 | 3.68/0.66/11.8 |
| | Its second drain | 3.60/0.69/11.9 | 3.62/0.58/11.7 | 3.11/0.61/10.7 |
| | Its third | 3.37/0.60/12.5 | 3.29/0.55/10.8 | 2.99/0.55/10.6 |
| | Its sham | -0.13 | 0.10 | 0.14 |
| | New, stop-and-copy forced | 5.88/5.55/6.8 | 6.29/5.94/7.1 | 6.03/5.66/6.9 |
| `full-fast`; 1.0 s | Old: replay of 6, pre-copy of 9 | 6.76/1.16/17.5 | 7.53/1.41/19.4 | 4.93/1.28/10.8 |
| | New: pre-copy | 2.10/1.61/3.6 | 2.36/1.63/3.1 | 2.31/1.61/3.1 |
| | New, stop-and-copy forced | 2.08/1.75/3.0 | 2.00/1.72/2.7 | 2.06/1.69/3.0 |
| `fine`; 2.3 s | Old: replay of 4, of 4 and of 3 | 4.80/0.32/14.5 | 5.24/0.32/13.9 | 4.77/0.96/9.5 |
| | New: replay of 3, pre-copy of 1 | 3.38/1.36/7.6 | 3.54/1.37/7.9 | 3.38/1.35/7.7 |
| | New, stop-and-copy forced | 5.30/5.16/5.6 | 5.28/5.13/5.6 | 5.30/5.13/5.5 |

- On the fast link the planner's choice loses 12% more than stop-and-copy.
- In `fine` the loss fell, but the stall grew.
- The raw copy took 5.0 to 5.5 s in `full` and `fine`. In `full-fast` it took 3.3 to 5.9 s, longer than ferry's own, so there it does not measure the link.

## 4d560b65 alone

This was another machine. Its host was busy from `main` to `uncapped-copy`, and in the collectives and the drains of many ranks: its CPUs together waited 0.25 to 0.6 s in each second, and at most 0.03 in the turns of ff553b15.

| Row | Method | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|---|
| `main` | Replay of 3, pre-copy of 1 | 2.30/1.37/8.4 | 1.80/1.39/7.2 | 1.67/1.36/7.1 | 1.5 s, missed |
| `tenth` | Replay | 0.97/0.21/10.4 | 2.23/0.14/9.4 | 1.03/0.21/8.5 | 0.75 s, missed |
| `slow` | Stop-and-copy | 6.27/6.14/6.4 | 6.96/6.96/7.2 | 5.91/5.91/6.1 | 5.3 s, missed |
| `uncapped-copy` | Stop-and-copy forced | 1.00/1.00/1.3 | 1.06/1.06/1.3 | 0.65/0.65/0.9 | |
| | Its second drain | 0.96/0.96/1.1 | 0.78/0.78/1.0 | 0.60/0.60/0.7 | |
| | Its third | 0.71/0.71/0.9 | 0.63/0.63/0.7 | 0.56/0.56/0.7 | |
| | The job's median GB/s | 6.3 | 7.7 | 10.0 | 10, met once |
| `crowded` | Stop-and-copy | 6.59/6.59/7.1 | 5.95/5.95/6.4 | 6.19/6.19/6.5 | 8 s, met |
| `clean-spare` | Pre-copy | 1.74/0.36/45.4 | 1.57/0.34/38.0 | Cut off when the measuring time ended | 1 s, missed; so is the time until empty |
| `ranks-16` | Replay | 1.48/0.42/10.2 | 1.36/0.33/9.7 | | 0.6 s, missed |
| `full` | Replay of 14, pre-copy of 1 | 3.68/0.64/11.7 | | | 1.25 s, missed |
| `full-ocean` | Replay of 6, pre-copy of 1 | 4.63/1.54/7.4 | | | |
| `full-lammps` | Replay of 13, pre-copy of 2 | 2.94/0.59/3.9 | | | |

- `main` and `tenth` lose what [they lost at 8f4d5d8a](cost-of-the-fixes.md). The two commits did not take turns.
- The real programs gain little or nothing. A raw copy takes 5.04 s for the ocean model, and 0.87 s for LAMMPS's 1.0 GB. LAMMPS's rate did not come back to within 5% while it was watched.

One job for each row of `bench/full-node --drains 3`:

| Row | Median | Worst | Target |
|---|---|---|---|
| `ranks-128` | 1.12 s | 1.68 | 2, met |
| Its stall | 0.47 s | 0.76 | 0.4, missed |
| `ranks-192` | 1.48 s | 1.67 | 3, met |
| The stall of `locks` | 0.76 s | 0.90 | 0.6, missed |
| `rest`, one spell of 128 s | 3.82% of a core | | 0.3, missed |

[A profile of 64 s](stall.md#the-agent-at-rest) had shown about 0.5% at rest. The difference is [the relay](quiet-agents.md#why-the-benchmark-shows-38).

The row `wear` ran once, at 281f74d1, on another such machine: 100 drains of 192 ranks, no failed attempt, and the right output. The median was 2.33 s and the worst 3.29, against a target of 3.
That median is well above the 1.48 s of three drains. Commit, machine and the job's age all differ, and the tool prints no single drains, so the cause is not known.

`bench/interfaces barrier allreduce:8 --ranks 32`, as ferry's microseconds and their ratio to native, each the median of three turns. The tool prints no single turns.

| | Open MPI 4 | MPICH | Intel MPI | Open MPI 5 | Target |
|---|---|---|---|---|---|
| Barrier | 2.96/0.88 | 4.52/1.05 | 5.00/1.62 | 6.13/0.78 | 1.0 |
| Allreduce of 8 bytes | 3.91/0.97 | 4.94/1.29 | 5.59/1.34 | 10.5/0.20 | 0.8 |

The 0.20 implies a native allreduce of about 50 µs, so that job was probably disturbed.
