# Tuning a full node's drain

**Problem.** The planner's choice lost more than a plain copy on `clean` and `full-fast`, and [most rows missed their targets](full-node-figures.md).
**Only `clean` is mended.** `bench/run --log` now shows the loss at each line of the log.

## Where the loss arises

One drain each at dde450e4, as root, on a virtual machine of 32 EPYC cores. These runs' digests were not checked. Seconds lost:

| Row | Preparation and probe | Pre-copy | Snapshots | Freeze | Bottleneck |
|---|---|---|---|---|---|
| `full`, on a busy host | 0.43 | 0.68 | 4.64 | 0.67 | Stops, and the CPU time of sending |
| `full-fast` | 0.26 | 0.14 | | 1.64 | The CPU time of the copy |
| `fine` | 0.16 | 0.25 | 1.77 | 1.38 | Each snapshot costs 0.1 s stopped and 0.45 sending. The freeze is one rank's copy |
| `clean` | 0.22 | 1.98 | | 15.0 | The pre-copy sent under a fifth. The freeze probably waited for the host to supply memory: it takes 4.5 s once that has been touched |
| `tenth` | 0.00 | 1.04 | 0.57 | 0.10 | 0.9 s while clean pages are sent beside spare cores, for no known reason |
| `full-lammps` | 0.05 | 0.20 | 0.47 | 0.33 | A plain copy freezes it for only 0.65 s, since it halves the bytes by compression. The planner does not count on that |

## The two changes

| Change | Why |
|---|---|
| No pre-copy, and so no twin, if the link's probe takes 40% of a full node's CPUs | A byte that goes ahead then costs what it saves. The probes read 48% on `full-fast`, 56% on `clean`, 20% on `fine`, and 39% on `full` with a busy host |
| A snapshot takes its mappings' fields from the earlier `smaps` | [That was meant to happen](snapshot-buffer.md) if `maps` was unchanged. A profile showed `smaps` in the stop: the stop itself maps the stub |

Three turns at 70507671. The host was busy: its CPUs waited 0.3 to 1.1 s in each second. Every job that ended had the right digest.

| Row | Variant | Seconds lost | Median stop, ms |
|---|---|---|---|
| `clean` | Stop-and-copy forced | Cut off, 5.01, 5.27 | |
| | Automatic, which chose the same | 4.81, 5.15, 4.85 | |
| `full-fast` | Stop-and-copy forced | Cut off, 4.87, 3.42 | |
| | Automatic | 2.46 by a plain copy; 5.05 and 4.36 by replay | |
| `full` | Reading `smaps` | Cut off, 4.48, 9.23 | 64, 75 |
| | Without | 5.17, 4.88, 6.13 | 57, 66, 66 |
| `tenth` | Reading `smaps` | Not shown, 1.54, 1.12 | 66, 106, 74 |
| | Without | 1.51, 1.14, 0.94 | 47, 74, 83 |

- **The second change shows no gain beyond the spread.** `tenth` still stops for 24 to 87 ms to copy 147 MiB. No profile was taken after the change.
- **On a busy host the first rule misses `full-fast`.** The probe read 4.1 and 4.6 GB/s in place of 6, and twins were started.
- The first run with the old snapshots did not finish `tenth` and `full` within 70 s, where the others took under 80 s for all four rows. `full` had recorded no drain. Its log was not kept, and the cause is not known.

## An ordinary user's share of the CPUs

Nothing was built, so `crowded` is as it was.

| Option | Verdict |
|---|---|
| More threads | They share their session's weight |
| Lower the ranks' weight | Frozen ranks use none. The busy loops are not ferry's to change |
| Freeze sooner | A crowded node already goes by a plain copy |
| One sender for each frozen rank, in a process that shares the agent's memory and has its own session | On paper it equals root's share. A scheduler that adds up resident sizes would count the agent once for each, and could end the job |

`clean-spare`, `main`, `ranks-16`, `slow` and `uncapped-copy` were not tuned.

The guess of `smaps` was built in 70507671, and removed in "replay: read smaps in a snapshot's stop again", since it had shown no gain.
