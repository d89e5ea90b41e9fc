# CPU time on all cores at once

**Problem.** A full node of 15 ranks, with 15 GB and steps of 2 ms, lost 7.2 to 10.0 s at 25 Gbit/s, where a raw copy takes 5. The senders visited the cores in turn, for 4 MiB each,
and the job waited for every visit. The goal was 1.25 s. **It is missed.**

Figures are from a quiet virtual machine of 32 EPYC cores with Linux 6.18, and are a job's first drain, unless stated. Those marked † are from a busy one, with 9 ranks.
A job's usual step varies from 2.12 to 2.45 ms between runs, which alone moves a drain's loss by over 1 s. So only large differences mean anything.

## Where the time goes

| Part | Expected, s | Measured, s | Bottleneck |
|---|---|---|---|
| Before the first snapshot | 0 | 0.5 to 0.9 | Inspection, sampling and the link's probe use a few cores at a time |
| 14 snapshots' stops | 0.37 | 0.74 to 0.87; 0.42 once the ranks are on huge pages | `process_vm_readv` from small pages |
| Sending them | 0.37 | 1.0 to 2.1 | A slice of about 250 KB takes 0.15 to 0.3 ms, mostly in the emulated network. The job waits for the longest in each step |
| The freeze | 0.5 | 0.60 to 0.76 | The last twin lags by 0.47 s. With all twins level it is still 0.42 |

The whole drain lost 3.2 to 4.7 s in nine runs, with the snapshots held at 2.3 GB/s and various slices; a tenth lost 7.6 (see below). The one run at the planner's own rate lost 5.5 s.
Eight more, whose usual step was taken from too short a spell, read from -2.7 to 4.6 s. Aligning the samples and the planner's wait came after all these, and are not measured here. At 100 Gbit/s the planner chose no twins, and one run lost 2.2 s.

## What each change gained

| Change | Effect |
|---|---|
| A pinned sender for each stream, with a slice every 2 ms, in place of the rotation; and [the buffer](snapshot-buffer.md) | 7.2 to 10.0 s fell to 6.1 and 6.4. They were made together |
| 15 senders in place of 3 or 4 | Sending cost 3.1 to 4.1 s before, and 1.0 to 2.1 after |
| The agent's session gets five times the weight of all ranks | A stop took 66 ms before and 55 after; on huge pages 59 and 37. Without it a drain with 15 senders lasted 27 s in place of 11 |
| Each rank returns to its own CPU | Two ranks shared a CPU in 55 of 104 looks before, and in 13 of 117 after. One run without it lost 4.6 s, which is within the spread |
| No catching up after a late slice† | The link's limiter held packets back 6,000 to 11,000 times in place of 107,000 |
| The planner waits for a quarter of the snapshots before it judges them | Once it had stopped after the first, which allocates the buffer, and the job lost 7.6 s |

## Staggered or aligned

The plan was to wake all senders on one clock. Seconds lost while snapshots were sent at 2.3 GB/s:

| Slices | 15 ranks | 4 ranks, steps of 1 ms |
|---|---|---|
| **Staggered, every 2 ms** (built) | 1.96, 1.43 | 1.37 |
| Staggered, every 1 ms | 2.05, 1.03 | |
| Aligned, every 1.7 ms | 2.37 | |
| Aligned, every 5 ms, and the kernel paces the sockets | 1.90 | |
| The same, every 10 ms | 1.97, 2.08, 1.32 | 2.72 |

They do not differ on 15 ranks. If every core has one slice in each step, the instant does not matter. Aligned slices also need the kernel's pacing, or their burst fills the link's queue.
Logs and the pre-copy's samples come too seldom for that, so those are aligned. The code of the other ways is in aea2fc59 and 60685dc3, and 2d2575b1 removed it.
It includes pacing by the receiver†, which showed no clear gain, and would mostly move the emulated network's work to the destination's cores.

## Wrong guesses

- **For three rounds of measurements only three or four cores sent.** The destination allowed a transfer 64 streams, or fewer if it was short of memory. We blamed the link's queue, and then ranks that shared a core,
  but the loss stayed with an empty queue and with bound ranks. One timeline of context switches showed it at once. A lane now has further streams that are idle except in a snapshot.
- **That a waking sender gets its core.** Each rank has a session, and so with autogroups all the agent's threads together weighed as much as one rank.
  Only root, or a user whose `ulimit -e` allows it, can raise that. Senders as processes with sessions of their own would need no right, but Slurm's polling would count the agent's memory once for each.
- **That the planner would pace the snapshots.** The drain's own disturbance† seems to have taken the job's rate of messages below the threshold. On a full node that is now lower.

## Not built

- Pinning the ranks from outside. A thread or child that a rank started meanwhile would keep the single CPU.
- Moving a few ranks first, for `--independent-ranks`. It had lost 3.3 and 3.7 s with the old senders, which is no worse than these slices. It was not measured with them.
