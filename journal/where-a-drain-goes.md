# Where the time of one drain goes

The job is the row `full`: 15 ranks of 1 GB on 15 cores, steps of 2.2 ms, and a link of 25 Gbit/s. Each rank rewrites 1.1 GB/s, and keeps a log open on its node's own disk.
The nodes are network namespaces on one idle virtual machine of 32 EPYC cores, so they share a memory bus. Every figure is a job's first drain, and every digest was right.

    bench/run --short full --drains 1 --phases --as-user

**The limits.** No node can be empty before the wire has carried its state, which takes T = 5.02 s with the headers. A plain copy loses that much.
Waves must lose about 0.7 s: 0.15 s to send the first rank, ten freezes of 35 ms, and 15 GB of digests at 60 GB/s, which is the best that the scanner has reached.

## The result

**The target of 1.0 s is missed, and root loses more than before.** Old and new took turns, with default options, so the waves ran behind [the gate](the-gate.md).

| Seconds lost | 14f9e0fc | 8256f877 |
|---|---|---|
| Ordinary user | 10.14, 7.33, 8.56 (1.71 T) | 5.85, 5.32, 5.07 (1.06 T); empty after 11 s in place of 40 |
| Root | 5.91, 3.65, 3.80 (0.76 T) | 5.74, 4.75, 5.13 (1.02 T) |

In the median drain as a user, half, 90% and all of the ranks were prepared after 6.0, 10.1 and 10.1 s, chased after 6.7, 11.0 and 11.0 s, and committed after 6.9, 11.1 and 11.1 s.
The last were last because their wave was. The job lost 3.6 s while it ran and 1.7 s in six freezes. The agents used 29 and 16 CPU seconds.

**Over half of that loss comes with the gate.** A wrong guess blamed a change to the pacer, which was then taken back. After that, gated drains lost 6.24 and 5.42 s as a user and 5.70 s as root,
while the same build with `--independent-ranks` lost 2.54 s. Between two freezes the gated job loses 0.2 to 1.0 s, and the other 0.02 to 0.11 s. Its flush takes 12 to 19 ms in place of 3.
Waves of 4 to 6 ranks are then chosen, probably because a slowed rank seems to write less, and they leave up to 3.7 GB for their freeze. Why the gate slows the job has not been found.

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

- The gate's cost, above, comes first. The ranks' system calls that it traps have not been counted.
- The first wave could be a plain copy, which would lose 0.4 s in place of 0.6 (computed). It would stall the job for that long, and commit before the rate of writing is known.
- The preparation should work on all CPUs at the same instant, as the senders do, or open no streams for ranks that will go in waves.
- A freeze has 40 ms of capture, rebuilding and commit, which are many steps of 1 to 5 ms. So 35 ms are out of reach even with free digests.
- The plain copy takes 5.6 s for the wire's 5.02, after a preparation that costs 0.4 s. Neither has been worked on, nor has encrypting straight from the pages.
