# No waves by default where local files travel

## The problem

Release 0.4.0 chose waves by itself on a full node. Independent testers (models) then found some twenty ways in which such a drain harmed a job in plain use.
`ferry stop` left no restart file, a stop in a later wave gave a half-written file the real name, and a `fork`, a look-up of a name or a renamed log hung the job.
With `--independent-ranks`, the waves' copies filled the spare's disk. In each case the same event did no harm in a drain with one commit.

All faults that cost data or the job need one thing: local files that travel. Behind a gate they come from the gate or from the store that both halves share, and without a gate from the copy that each wave takes.

## The options

The figures are an ordinary user's drains of the row `full`, from [where a drain goes](where-a-drain-goes.md).

| Option | Seconds lost | Verdict |
|---|---|---|
| Keep the default, and mend each fault | 2.8 | The faults were found in an hour, so nothing shows that they are all |
| No waves behind a gate, but waves for `--independent-ranks` | 2.7 to 2.9 for such jobs | Each wave leaves a copy of all local files on the spare |
| **No waves if any rank's local files travel** | 6.0 with a plain copy, and 7.6 to 9.5 with the pre-copy that 14f9e0fc chose | Chosen |
| No waves at all under `auto` | The same | Between nodes that see the same disks, a wave is an ordinary move of some ranks |

## What it costs

Separate machines nearly always have disks of their own, so in practice a default drain takes no waves. On `full`, an ordinary user's job then loses two to three times as much progress, and root's loses 4.2 s in place of 2.4 s.
With a plain copy the longest stall is 5.6 s in place of 0.2 s. At 100 Gbit/s nothing is lost, since both methods cost 2.2 s there. `--method waves` still takes them.

Both defaults were then timed in turn on one machine, as an ordinary user, with `bench/run --short full --drains 1 --as-user`. Every digest was right.

| Commit | Seconds lost | Longest stall | Until empty |
|---|---|---|---|
| e99951c8, in waves | 3.36, 2.66, 2.50 | 0.43, 0.18, 0.15 | 17.9, 13.4, 12.6 |
| fd07d9e3, with one commit | 7.37, 6.92, 6.20 | 5.60, 5.65, 5.63 | 7.7, 9.1, 8.2 |

The second of the new drains was a pre-copy, which gained nothing, and the others were plain copies.

A forecast on a link of unknown speed used to skip only waves behind a gate. It now skips all, so that this part of the choice stays in use and tested.

## When the rule may go

The rule is one condition in `DrainTask::rule_out_waves`. It may go, for waves behind a gate, when both of these hold.

- Every reproducer of waves passes, and the races among them pass 20 times in a row.
- A seeded random test makes 1,000 drains with no hang, no torn file and no wrong result. In it, ranks make any usual call of the C library and a script changes their files, at any moment of the waves, under stops, cuts, full disks and losses of power.

A job with `--independent-ranks` should then go behind the gate too, with one store.

## Why it still stays

The random test has since run twice, on six cores that other work shared.

| Build | Jobs that passed | Drains in waves | Calls held | Ways back | Turns forward |
|---|---|---|---|---|---|
| 87c54093 | 153 of 160 | 959 | 2,591 | 464 | 7 |
| With the fixes for signals and for tmpfs | 180 of 180 | 1,138 | 3,073 | 545 | 9 |

The seven failures were the test's own. Its ranks looked for a log that its script had renamed, which fails under `mpirun` too.

So the second condition holds, but the two conditions were too few. The test lets ranks save only through a file that they have open, and these are still worse than with one commit:

- A stop of a parted group holds the rename of a restart file. To [bring the group together first](the-parting.md#the-jobs-end) would put off SIGTERM for up to a copy of the node. That may be right for `ferry stop`, but under a scheduler's signal the wait comes out of the time for the restart file. It was considered again, and not built.
- A spare that dies after the first wave ends the job.
- A group that can move neither way ends the job with 125. A call that passes the gate can still make an obstacle, as a pipe in packet mode does.
- A starved agent falls behind [a flood of signals](bugs/signal-flood-stalls-waves.md#what-is-left).

The rule may go only when a default drain is no worse in these too.

The test of the rule is `FullNode.TakesWavesWithLocalFilesOnlyOnRequest`.
