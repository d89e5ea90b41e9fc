# The long checks on cores of their own

[The earlier runs](long-checks.md) shared their cores and did not end. These, of 9 January 2027, had eight to ten cores each. Other work ran there only at idle priority, but for a few single tests.

| Check | Commit | What ran | Wall |
|---|---|---|---|
| The fault matrix, `--whole-matrix -n 24` | 38ea4662 | **All 2,500 passed** | 48 min |
| `test_failing_calls.py --whole-matrix -n 8` | 38ea4662 | 32 of 96 parts passed. It was then stopped, to free its cores | 20 min |
| `tests/lab -n 2` | 38ea4662 | All 178: 172 passed, 2 were skipped and **4 failed** | 63 min |
| `simulate scale 16384 1000`, `simulate storms 0 1000 1000` | 38ea4662 | Passed | 8 min |
| `simulate seeds 0 1000000` | 38ea4662 | **Stopped at seed 329545** | 4 min |
| `simulate rolls 0 20000` | 38ea4662 | **Stopped at seed 3623** | 2 min |
| `tests/nine_days/run` | 38ea4662, 9111c8f6, 13397e2c | **Failed after 90, 15 and 92 of 100 reclaims.** No output was compared | 21, 7 and 22 min |

The soak, the whole audit, the applications and the long generators did not run.

## What failed

- **The lab, twice:** [Python's temporary file on NFS](bugs/temporary-file-on-nfs-refused.md) was refused. That is fixed.
- **The lab:** ranks [lacked a `TMPDIR` that was mounted late](bugs/late-tmpdir-not-inherited.md). That is fixed.
- **The lab, `cpu_time_of_children`:** the program allows 0.18 s for what moves cost its children. Under emulation two moves of two processes cost 0.21 to 0.22 s, whether a child had worked for 0.2 or 3 s. So nothing is counted twice. The test is unchanged, and can fail again.
- **Nine days.** Slow nodes were drained in time, all 13 of them. So load had caused the earlier failures, as far as these runs can show.
  - The first run expected Slurm's RESUME to open a slow node, against the manual. It now demands that the node returns drained, and undrains it.
  - The second then showed that [RESUME mostly did open it](bugs/resume-opens-handed-back-node.md). That is fixed.
  - In the third, a slow node stayed closed after its reboot, since the run's reboots kept the boot id. They now renew it.
- **Seed 329545** stops a job whose hosts all live. Node 4 gets a new agent, and rank 2 arrives there 0.3 s later. A second after that, node 0 calls the rank lost with a dead agent. [That is fixed](bugs/old-agent-answers-for-new.md). Seeds 336670, 472654 and 929550 failed alike, and showed [a second cause](bugs/roll-call-covers-later-move.md).
- **Roll 3623** ends with a node that never learns that another was replaced, and so does roll 3696. [That is fixed](bugs/answer-goes-to-replaced-machine.md).

With those three fixes, at 78e0a083, seeds 0 to 999,999 and rolls 0 to 19,999 all pass. They ran in pieces of 10,000 and 1,000.

## Later that day

| Check | Commit | What ran | Wall |
|---|---|---|---|
| `tests/nine_days/run`, on ten cores | c713657a | **Passed:** 100 reclaims, 36 reboots, 112 moves. 1,203 rounds of LAMMPS equal `mpirun`'s, and all stayed level | 20 min |
| `tests/promises/run --jobs 4 --seed 94000`, on eight cores | 8b113963 | All 125 scenarios, under four MPIs: 1,731 moves, 1,410 faults and 6,176,444 messages. **Two jobs broke a check** | 23 min |
| `tests/applications -n 4`, on eight cores | d14f2c17 | 61 of 62 passed. [The roll under Slurm brought no files home](bugs/roll-under-slurm-calls-all-nodes-gone.md) | 25 min |
| The same | 59665a5d | 61 of 62 passed, with no refusal. That roll now ends with 125, and is an expected failure | 26 min |

- **`--seed 94110 caches`, P8:** a move by replay took 61 control messages for 3 channels. [That is known](bugs/messages-in-long-freeze.md) for moves that wait for twins. This one was not traced.
- **`--seed 94078 forest`, P86:** a launcher was replaced during a cut. It had not exited 1.3 s after the cut ended, and the driver killed it. Whether it would have is not known.

The soak, the other 64 parts of the failing calls and the long differential run have not run. The fault matrix and the whole lab have not run since 38ea4662.
