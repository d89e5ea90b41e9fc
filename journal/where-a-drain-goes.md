# Where the time of one drain goes

The job is the row `full`: 15 ranks of 1 GB on 15 cores, steps of 2.2 ms, and a link of 25 Gbit/s. Each rank rewrites 1.1 GB/s, and keeps a log open on its node's own disk.
The nodes are network namespaces on one idle virtual machine of 32 EPYC cores, so they share a memory bus. Every figure is a job's first drain, and every digest was right.

    bench/run --short full --drains 1 --phases --as-user

**The limits.** No node can be empty before the wire has carried its state, which takes T = 5.02 s with the headers. A plain copy loses that much.
Waves must lose about 0.7 s: 0.15 s to send the first rank, ten freezes of 35 ms, and 15 GB of digests at 60 GB/s, which is the best that the scanner has reached.

## The result

**The target of 1.0 s is missed: a user's drain loses 2.8 s, and root's 2.4 s.** Old and new took turns on a quiet host, with default options, under which the new commit takes waves behind [the gate](the-gate.md).

| Seconds lost on `full` | 14f9e0fc | 192525a8 |
|---|---|---|
| Ordinary user | 9.46, 7.61, 8.61 (1.72 T); empty after 42 s | 2.85, 2.77, 2.74 (0.55 T); empty after 12.5 s |
| Root | 4.46, 4.13, 4.19 (0.84 T) | 3.31, 2.38, 2.13 (0.47 T) |

In root's worst drain the third wave had three ranks, which outran the link. It left 2.3 GB and stalled the job for 0.9 s. That size is chosen from the first wave's rate of writing, which reads too low on shared CPUs: 645 and 725 MB/s in two logs, against 1,100 later.
This is the likely cause, and it is not mended.

On a second quiet machine, 192525a8 took turns with the baseline 9d1826e. All these drains are an ordinary user's.

| Seconds lost | Runs | Median | Target | What stands in the way |
|---|---|---|---|---|
| `full`, 9d1826e | 6.13, 5.77, 5.77 | 1.15 T | | |
| `full`, default | 3.27, 2.09, 2.46 | 0.49 T; 0.55 T with the three above | 0.20 T | The next section has the parts |
| `full`, stop-and-copy | 7.83, 6.03, 5.99 | 1.20 T | 1.08 T | The stall is 5.6 s for the wire's 5.02, and 0.4 s are lost outside it. The worst run was not explained |
| `full-fast`, default, which took waves | 1.98, 2.47, 2.18 | 1.74 T | 0.65 T | The preparation and the first wave cost 0.8 s on `full`, which is all of this target, and do not depend on the link |
| `full-fast`, stop-and-copy | 2.07, 2.32, 2.18 | 1.74 T | | |

On both rows the default lost no more than the plain copy, by the medians. Pre-copy and replay were not forced. `full-ocean`, `full-lammps` and root's `full-fast` were not timed at this commit, so [their older runs](#other-rows) stand.

### Why the rough patch lost less

The rough patch lost 1.5 to 1.9 s without a gate. Its column is root's drain of 1.48 s, and the other is made of the medians of a user's drains of 192525a8 and 478815cf. Other machines ran them, so the comparison is rough.

| Seconds lost | The patch | Today | Why |
|---|---|---|---|
| Preparing all ranks | 0 | 0.42 | The patch gave each wave as an order, so a refusal could come halfway |
| The first wave's chase | 0.28 | 0.38 | No core is free, so the job loses the time that the senders get |
| Ten freezes | 0.86 | 1.23 | The patch trusted write tracking. With digests of all memory it lost 2.5 to 2.7 s in all |
| Between and after the freezes | 0.34 | 0.74 | Not split up. In the one wave whose log was read, 40 ms were lost just after the commit, and 10 ms in the next second's chase |

So most of the difference pays for exactness, and for a refusal before the first commit. The freezes alone exceed the target. These are their events, in ms from the start, as medians of three drains:

| Wave | Flushed | Captured | Local files sent | Processes surveyed | Digests taken | State sent | Rebuilt | Ended |
|---|---|---|---|---|---|---|---|---|
| One rank | 4 | 28 | 29 | 57 | 47 | 76 | 87 | 90 |
| Two ranks | 5 | 34 | 37 | 60 | 63 | 110 | 128 | 133 |

The last pages wait for the survey of the node's processes. Then 10 MB take 20 ms, and 28 MB take 47, which is a fifth of the link's rate. The cause of that was not found, and it is the next thing to look at.
Even a freeze with no pages to send would take 60 to 85 ms, so 0.20 T needs fewer waves or a capture that begins before the stop.

### Small changes to the freeze

478815cf has these behind switches, with `bench/freeze-trial`, and 3e11055c removed those that lost. The forms took turns on `full` as a user. Each line adds to the one that it names.

| Form | Lost in freezes, s | Lost in all, s | Verdict |
|---|---|---|---|
| A: links close through the gate's exempt instruction | 1.26, 1.26, 1.28 | 3.08, 3.10, 2.74 | Kept. A flush takes 5 ms, where another machine showed 12 for c1d5a7d1. The whole loss shows no gain |
| B: A, and the survey skips the kernel's threads | 1.25, 1.21, 1.20 | 2.73, 2.74, 2.62 | Kept, as one line. It gains 0.05 s at most, since the ranks' own mappings are the larger cost |
| C: B, with no probe of the link if waves win even at the card's speed, and the survey on one thread | 1.40, 1.32, 1.44 | 2.73, 2.87, 2.88 | Removed. The survey takes 40 ms in place of 20 |
| D: C, with the survey on four threads that are not pinned | 1.19, 1.14, 1.13 | 2.09, 2.56, 2.69 | Removed. It gains 0.07 s here, but would be slower on a node of 128 ranks |
| E: D, with 4 scanning threads for each rank in place of 8 | 1.17, 1.24, 1.07 | 2.47, 2.80, 2.68 | Removed |

It was a wrong guess that the probe (055fd50d skips it) is much of the preparation. The job had lost 0.33 to 0.53 s by the first chase with it, and 0.32 to 0.45 s without.
A rough profile on a busy machine puts most of the preparation's CPU time into reads, which fits `smaps` and the surveys of processes at both ends.

### The first remedy for the gate

These figures are of code that [was replaced](the-gate.md#the-remedy-for-the-three-seconds-was-removed). The host was busy in the first round, and far more so for the old commit: its CPUs waited 385 s for the host's, against 32 s, and under 1 s in the other rounds. So the first figures of each cell must not be compared.

| Seconds lost | 14f9e0fc | 99e9004e |
|---|---|---|
| `full`, ordinary user | 21.14, 8.78, 9.14 (1.82 T) | 3.80, 1.88, 2.83 (0.56 T) |
| `full`, root | 11.21, 4.30, 3.82 (0.86 T) | 3.63, 2.47, 2.65 (0.53 T) |
| `full-fast`, ordinary user | Not run | 2.63, 2.48, 2.19, in waves |
| The same, with stop-and-copy forced | Not run | 2.17, 2.20, 2.14 |
| `full-fast`, root | See the next table | 2.17 in waves; 2.08 and 2.43 in a plain copy |

On `full-fast` a user's default still loses 0.3 s more than a plain copy, though its longest stall is 0.2 s in place of 1.8 s.
In the median drain of `full` as a user, the job lost 1.6 s while it ran and 1.2 s in freezes.

### A guard for fast links, which lost

A user's probe reads too little of a fast link, and the stand-in nodes' cards report 10 Gbit/s on both rows. So 231d28ed gave a user no gated waves if the probe was limited by the agent's share and the card reported 10 Gbit/s or less.
6ec0b411 removed that. These runs took turns on a quiet host, and a star marks a plain copy that the planner chose.

| Seconds lost | 14f9e0fc | 231d28ed | The same, waves forced | The same, stop-and-copy forced |
|---|---|---|---|---|
| `full`, ordinary user | 8.87, 9.67, 10.88 | 6.05\*, 2.52, 2.87 | 2.74, 2.97, 2.78 | 5.81, 6.42, 6.34 |
| `full`, root | 4.41, 4.07, 3.80 | 3.17, 2.65, 2.55 | | |
| `full-fast`, ordinary user | | 2.88, 2.65, 2.30\* | 2.33, 2.17, 2.45 | 2.12, 2.38, 2.29 |
| `full-fast`, root | 3.20, 2.23\*, 2.31\* | 2.06, 2.12\*, 2.04\* | | |

The guard cost 3 s where it acted on `full`, and could save 0.5 s on `full-fast`. It also acted in only two drains of six. It took a probe for limited if that had used 40% of one CPU, and the likely cause is that the agent often gets less.
The same test decides whether a user's forecast takes the card's speed, and whether a user's pre-copy is skipped, so both are as unsteady. A probe with the ranks stopped for a moment might settle it, and was not built.

### Before the gate's cost was found

Root lost more than with 14f9e0fc, so cd131858 took no gated waves by default until e21f057c.

| Seconds lost | 14f9e0fc | 8256f877 |
|---|---|---|
| Ordinary user | 10.14, 7.33, 8.56 (1.71 T) | 5.85, 5.32, 5.07 (1.06 T); empty after 11 s in place of 40 |
| Root | 5.91, 3.65, 3.80 (0.76 T) | 5.74, 4.75, 5.13 (1.02 T) |

In the median drain as a user, half, 90% and all of the ranks were prepared after 6.0, 10.1 and 10.1 s, chased after 6.7, 11.0 and 11.0 s, and committed after 6.9, 11.1 and 11.1 s.
The last were last because their wave was. The job lost 3.6 s while it ran and 1.7 s in six freezes. The agents used 29 and 16 CPU seconds.

**Over half of that loss comes with the gate.** A wrong guess blamed a change to the pacer, which was then taken back. After that, gated drains lost 6.24 and 5.42 s as a user and 5.70 s as root,
while the same build with `--independent-ranks` lost 2.54 s. Between two freezes the gated job loses 0.2 to 1.0 s, and the other 0.02 to 0.11 s. Its flush takes 12 to 19 ms in place of 3.
Waves of 4 to 6 ranks are then chosen, probably because a slowed rank seems to write less, and they leave up to 3.7 GB for their freeze. [The gate's entry](the-gate.md#three-seconds-on-a-full-node) has the cause and the remedy.

## Before the chase

These are single drains of c639e860. All ranks end each phase together, since they have one vote. So half, 90% and the last rank agree to 0.04 s, and there is no tail.

| Seconds after the command | User | Root | User, stop-and-copy |
|---|---|---|---|
| Prepared | 1.7 | 1.6 | 1.5 |
| Pre-copied | 4.8 | 2.4 | |
| Twins caught up | 48.8 | 11.5 | |
| Captured | 48.9 | 11.5 | 1.6 |
| Copied and committed | 51.3 | 12.1 | 7.2 |
| **Lost** while running; frozen; afterwards | 8.6; 2.5; 0.3 | 3.1; 0.7; 0.9 | 0.4; 5.7; 0.1 |
| CPU seconds of the source's agent; the destination's | 47; 73 | 25; 21 | 20; 21 |

The user's drain was the machine's first, when its memory was still cold.

## What each change gains

These are single drains as a user, so they are rough. The first two rows gave each wave by `ferry move`, and the others had `--independent-ranks`.

| Form | Lost, s | A freeze of one rank; of two, ms | GB sent |
|---|---|---|---|
| Waves and [the chase](chase.md), with the older pacer | 2.43 | 135 to 150; 150 to 190 | 23.0 |
| A fixed pace of 2.7 GB/s | 2.31 | 113 to 149; 142 to 186 | 17.6 |
| Paced by the drain's probe of the link | 5.4 to 7.1 | 230 to 350 | 16 to 20 |
| Paced by the source's queue. The scan begins with the capture's end, and the survey of processes takes all CPUs | 2.47, 3.12 | 90 to 131; 129 to 168 | 20.6 |
| The same, with each scanning thread pinned | 2.76 | 94 to 116; 120 to 160 | 18.9 |
| The same, with 6 scanning threads in place of 16 | 2.43 | 90 to 104; 118 to 134 | 18.4 |

The first two rows lack the preparation of all ranks, which costs the others 0.45 s. Prefetching a page ahead made one scanning thread about 1.6 times as fast, on a busy machine.

## Where the 2.5 s of a drain without the gate go

| Part | Lost, s | Cause |
|---|---|---|
| Inspecting 15 ranks, 60 streams, the local files, the probe, and the first wave's preparation | 0.55 | The agent used 0.6 CPU seconds, and the job lost nearly all of them. Each thread holds up one rank, and all ranks wait for that one |
| The first wave's chase | 0.4 | It took 1.2 s at 1 GB/s, which is no more than the rank writes. The likely cause is that the kernel gives a user's agent the share of one rank, for all its threads together |
| Ten freezes | 1.2 to 1.5 | See below |
| Between the later freezes | 0.1 to 0.6 | Not split up. The next wave is prepared then, and the job's messages share the link |

One freeze of two ranks, in ms from its start: flushed 2, captured 28, local files sent 47, processes surveyed 68, one rank's digests 81, both sent 114, rebuilt 129, committed 132.
The last rank of a wave is last because the two scans share the memory bus. The last wave is slow to send, since its destination has only its own cores left.

## Other rows

| Single drains as a user, without the gate | Lost, s | |
|---|---|---|
| `full-fast`, in waves | 2.60 | A plain copy loses about 2.1. The planner took waves because its probe read 0.6 GB/s on a link of 12 |
| `full-ocean`, in waves | 1.30, 2.27, 3.04 | T is 2.01, and one plain copy lost 2.06 |
| `full-lammps`, in waves by `ferry move` | 2.12 | T is 0.86. Its ranks have only 70 MB, so waves are the wrong method |

**The ocean model.** The rough patch left 170 to 360 MB of each rank. With samples of whole pages and a rest for the halos, a wave of one rank with two free cores or more leaves 7 to 100 MB.
Three causes remain. It writes in bursts and then only reads, so its mean rate makes waves of two seem possible, and those left 400 MB of each rank. The first wave has too little CPU.
And memory sets its pace: its steps were 0.67 to 0.96 s in different jobs, and the copy at both ends uses the same bus. Separate machines would have to show how much of the loss that is.

## What stands in the way

- The forecast does not count a program's own calls that stop at the gate. The generator's moving ranks make almost none, so that cost has not been measured.
- Most rows have three drains, where the target asks for five.
- The first wave could be a plain copy, which would lose 0.4 s in place of 0.6 (computed). It would stall the job for that long, and commit before the rate of writing is known.
- The preparation should work on all CPUs at the same instant, as the senders do, or open no streams for ranks that will go in waves.
- A freeze has 40 ms of capture, rebuilding and commit, which are many steps of 1 to 5 ms. So 35 ms are out of reach even with free digests.
- The plain copy takes 5.6 s for the wire's 5.02, after a preparation that costs 0.4 s. Neither has been worked on, nor has encrypting straight from the pages.
