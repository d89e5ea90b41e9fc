# The audit of 088e368e

`tests/promises/run` recorded jobs on fresh seeds, four at once on eight cores, beside a full test run.

| MPI | Seeds | Jobs | Broke a promise | Drains | Committed moves | Faults | Messages |
|---|---|---|---|---|---|---|---|
| Open MPI 4 | 91000 to 91084 | 85 | 1 | 470 | 1,065 | 1,824 | 4,414,639 |
| Intel MPI, MPICH, Open MPI 5 | 92000 to 92008 | 9 | 0 | 76 | 172 | 158 | 282,429 |

The first row took these 52 scenarios in turn: `teams`, `thirds`, `homecoming`, `orderly`, `lost_destinations`, `deadlines`, `team_weather`, `casualty`, `tables`, `rolls`, `successions`, `outage`, `local_disks`, `forest`, `team_twins`, `races`, `reunions`, `convoys`, `reclaims`, `disks`, `last_gasp`, `janitors`, `bad_spares`, `summons`, `recluses`, `weather`, `snipers`, `stopped_abroad`, `homeless`, `heirlooms`, `exodus`, `obituary`, `aftershock`, `tight_fit`, `cancels`, `chorus`, `sharing`, `leavers`, `revenant`, `crash`, `snuffed`, `ties`, `twins`, `windows`, `failure`, `streams`, `blackout`, `storm`, `glitch`, `orphans`, `halos`, `pauses`.
The second took `teams`, `team_weather` and `team_twins`.

## What broke

| Job | What happened |
|---|---|
| `--seed 91002 homecoming` | P103. Rank 0 moved in beside rank 1, which had never moved. A stop file there did not reach rank 0. [The manual](../docs/reference/local-files.md#stop-files) has this exception, but the promise does not |
| `--seed 91003 orderly` | The checker crashed with a `KeyError` on a forged record, so that job's forgeries were not counted. `needless_node_must_stay_on` can turn a move into a drain of a node named by a rank's number. With `--judge`, the true record keeps every promise |

## A count of 0

Four ranks made 400 reductions, and then three broadcasts or gathers of 1, 2 and 3 with root 0. One rank wrongly gave a count of 0 to the first. ferry ran Open MPI 4 on two nodes.
The libraries ran under their own launchers on one. A hang is no end within 6 s.

| The rank that gives 0 | ferry | Open MPI 4 and 5, Intel MPI | MPICH |
|---|---|---|---|
| Rank 3 of a broadcast | It then gets 1 and 2; status 0 | The same | The same |
| The same, and a barrier follows | The same data; **hangs** | Status 0 | Status 14 |
| The root of a gather | It then gets 1 and 2; status 0 | The same | The same |
| The same, and a barrier follows | The same data; status 125, with the reason | Status 0 | Status 0 |
| Rank 3 of a gather | The root gets 2 and 3, and hangs | The same | The same |

So every library gives the earlier call's data too. The hang in the barrier is ferry's own: it lasted until a timeout of 45 s, with no message. With `FERRY_LIBRARY_COLLECTIVES=1` the job ends with 0.

## Other trials

- Nine ranks made 90,520 broadcasts, gathers and scatters, with random roots, blocks of up to 256 KiB, strided types and two communicators. Meanwhile came 25 drains and undrains, 24 orders to move, 33 cancelled drains
  and 135 pauses of an agent for up to 1.5 s. No word was wrong, and the status after each of the 140 commands showed its effect (P135). How many calls stayed with the library was not counted.
- Four nodes were drained with deadlines of 6 to 20 s, beside a fifth that was capped at 50 kB/s. In four trials they were empty within 2.6 s. So they did not wait for it.

## What did not run

- The other scenarios, and all of `emulate`. No check was made of P7, P29, P31, P36, P37, P41, P42, P43, P47, P48, P49, P50, P55, P56, P58, P63, P67, P68, P70, P81, P82, P89, P92, P93, P96, P97, P98, P99, P100, P130, P131, P132.
- No trial is known to have reached a storm's long wait for a straggler, so deadlines are unproven during that wait.
- Under the other three MPIs, only collectives ran.
