# The audit of transfers, shared windows and maintenance

The whole path of a move had been rewritten, and rolls, replaced and patched nodes and shared windows were new. A reader who wrote none of it
added P113 to P123 to [the list](../tests/promises/list.md) from the documents, and [recorded 128 jobs](../tests/promises/results.md) on fresh seeds.

## How the new promises are held

| Question | Choice | Why not the other way |
|---|---|---|
| Is a window read while one of its ranks runs? | A thread of each rank counts in the window and in private memory, and the sums must agree | The program's hashes lie between barriers, and a flush tends to leave ranks waiting there |
| What does `mpirun` give for a node's window? | The program splits its node once more by first nodes, and the checker holds the first split against the plan | The reference has all ranks on one host |
| Does a transfer commit in one step? | No heartbeat on one node falls between two of a sibling's, under 20 ms apart, on another | Ferry's own epochs would only agree with themselves |
| Did a roll do each node once? | Its command names the node to the driver, which cuts the power and gives the status | The roll's output is what is to be checked |
| Who is a replaced node? | The record is read with each successor under its place's first name | Every older check would have had to learn of names that change |
| Is a library the rank's own? | Each boot has a C library with another text for `gnu_get_libc_release` | A library that only has bytes appended shows that the move succeeds, and not whose pages the rank got |

There are 21 new forgeries, and the checker caught each.

## What it found

| Promise | Jobs | What happened | Now |
|---|---|---|---|
| P13, P69, P107 | `--seed 52006` and `52101 successions`, `52202 daemons`, `54012 thirds` | For an ordinary user's job, ferry took any change in a system directory for the job's. One line in `/var/log/syslog` refused every drain | Fixed in f76c6533, on which 52006, 52202 and 54012 pass. `daemons` is in the short form, where it takes 10 s, and fails without the fix |
| P45 | `--seed 53018` and `55010 lost_destinations` | A killed agent that never returns leaves the stores of a pre-copy | [Fixed](store-in-a-move.md#a-destination-whose-agent-is-killed) |
| P69 | `--seed 55011` and `55039 reunions` | A failed reunion is announced as a node that could not be drained | Open |

The first was found by accident: the recorder appends a new machine to `/etc/hosts`, and the launcher called the ranks unmovable. The audit's hosts have a read-only root,
so no daemon had ever written there. The first guess was that the job was root's, for which a like refusal is documented. It was `nobody`'s.
Those jobs' drains even succeeded, so it took `daemons` to show a refusal.

`--seed 413 decay`, which the last audit left broken, passes on 5f8e49ee.

## The audit's own faults

- The checker skipped what ended within 3 s of the launcher, which was every last roll. P119 showed 0 checks, and P121 gave one false alarm.
- `ambusher` failed in `--seed 52108 successions`, on a machine that had just joined. That job broke no promise.

## Where it is thin

Seven jobs had rolls, eight had replacements, and five had 10 or 16 ranks on a node. There were 284 shared windows, but only 11 moves that reunited a group.
No roll or replacement ran under Slurm, and no roll with a grace or with a reboot of its own host.
