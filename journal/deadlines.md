# Deadlines, and bad spares

**The problem.** A drain by SIGTERM or by a health command did not know when its node would lose power, and took 1.35 to 1.8 times a raw copy.
So a copy of 25 s missed a notice of 30 s, and the job died. And a drain never compared its destination with another: a spare whose link had fallen
to 10 Mbit/s stalled the job for 25 s while sound spares stood idle, and unreachable spares cost 2.5 s each, one after another.

All times below are single runs between network namespaces, with links capped by `tbf`, on a machine with a load of over 100 on 32 cores.

## What the gentle methods may spend

| Option | Verdict |
|---|---|
| Give the notice to `--timeout`'s rule | By that rule's arithmetic, pre-copy gets a fifth of the time whatever it achieves: 6 s of a slack of 5. It also trusts that what was sent stays valid. Not run |
| Always stop and copy | In time, but every SIGTERM stalls the job for the whole copy: 6 s, where a replay lost 0.5 s |
| Credit the pages that were sent ahead | Not sure: a program rewrites its memory far faster than a link carries it. Not run |
| **Reserve a copy of everything, and let the gentle methods have the rest** | Chosen |

The latest freeze is the deadline, less 1.15 times the copy of all memory and local files, less 1.5 s, less four times what the moves took to prepare.
If that leaves under a second, no pre-copy begins. Four ranks, at 100 Mbit/s:

| Raw copy, s | Deadline, s | Drain, s | Stall, s | Without a deadline: drain; stall |
|---|---|---|---|---|
| 25 | 30 | 25.9 | 25.4 | 33.7; 7.3 |
| 14.5 | 30 | 17.0 | 8.4 | 23.9; 4.1 |
| 14.5, ranks asleep outside MPI | 30 | 16.4 | | |
| 6 | 30 | 18.3 | 0.5 | |
| 8.3 | 10 | 9.3 | 8.5 | |

The second row is the price of being sure: the drain without a deadline would have been in time too, with half the stall.

**A starved source** is slow in its steps and not only in its bytes. With 32 busy loops on its core, the preparation took 9 to 14 s, the freeze 3.4 to 4.5 s,
and a pre-copy needed 6.7 s to send its first megabyte. Neither that start nor a snapshot, of 11 s, can be interrupted. Hence the four preparations. (These were timed up to the opening of the streams; the rule stops the clock a handshake earlier.) With a deadline of
25 s the drain took 23.9 s, as against 24.8 s for `--method stop-and-copy` and 70 s with all the time it wanted. With 8 loops and 8 s, it took 6.7 s.

**A health command sees a notice late,** by up to its period. Counting from the last run that passed would also have ended the drain's trying early, with a long
period even before it began. So an order has a deadline and a doubt: the freeze goes by the earliest moment, and the trying by the latest.
A time that the cloud announces has no doubt. One that is over an hour away is no deadline yet, since a deadline allows crowding and endless attempts, and AWS
schedules events weeks ahead.

**The first pass of local files** could not be cut short, so files that the job rewrote meanwhile went twice. To leave the pass out would have moved its refusals into the freeze, and would not help a deadline that comes nearer.
Now the pass runs on after the latest freeze, but sends no more blocks or new files. The last pass already sends whatever differs, so it needed no change. No pre-copy follows, since it would map files that are missing.

## Measuring the link

A driver's speed is no help: a `veth` says 10 Gbit/s under any cap, and a cloud's says nothing. The planner's measurement comes only after the pre-copy, and needs
a booked destination. The probe of slow nodes takes about a second, and counts only the kernel's busy time, which hides a lack of CPUs. So there is a new probe that sends filler
and reads from TCP how much has arrived: 0.25 s, or less on a fast link. The pre-copy waits for it, because each would distort the other.

At 100 Mbit/s it gave 11.4 to 12.1 MB/s in all but one run, which gave 14.0. At 10 Mbit/s it gave 1.1 and 1.6 for a true 1.2, because bytes arrive in bursts of 64 KiB. So a slow path is now
measured for twice as long. It uses one stream, so it underrates links that one thread cannot fill, and the freeze then comes early.

## Bad spares

Probing all candidates for every drain would cost each drain, and in a storm would load the spares of other drains. So the destination is probed alone, and only a
silent one, or one that needs over 2 s and gets under a quarter of the source's interface, is probed again beside three candidates. That round takes 0.3 s.

The first guess was that connections side by side share a link about evenly, and that a candidate with a quarter of the best rate is bad too. On one full link,
three sound paths got 8.8, 2.1 and 0.6 MB/s. That rule would have passed over a sound spare for a crowded node. Now the source's link is the sum of the rates,
a destination counts with the better of its two probes, and a candidate is avoided only if it is silent, or plainly as slow.

The second wrong guess was that two slow probes prove a slow path. With eight tests on three cores, a drain of 6 MiB between stand-in nodes left a sound spare. Now nothing is compared for speed
within a host or under 16 MiB. And if TCP says that the network mostly waited for either end, a change must save 15 s, and not 2.

Without a deadline, a silent destination is still left to its move, which waits longer for an agent that only lacks a CPU. The candidates are tried meanwhile.
A link that fails after the freeze is not left for being slow.
