# The audit with waves, fabrics, GPUs and borrowed machines

An independent auditor (a model), who wrote none of ferry's code, held real jobs against [the list of promises](../tests/promises/list.md).
The recorder had no job that reached waves, libfabric, bundles, GPUs or borrowed machines. So the list gained P139 to P148, and the recorder eleven scenarios, all for the long form only.

## What ran

The jobs had five cores of a machine at loads of 100 to 480. Most scenarios run three jobs in five as an ordinary user.

| Commit | Scenarios | Seeds from | Jobs | Drains | Committed moves | Faults | Messages |
|---|---|---|---|---|---|---|---|
| 60519ffc | 47 older ones | 310000 | 47 | 159 | 748 | 844 | 1,483,262 |
| 50f6d604 | 82 older ones. With the first row, that is each of the 128 | 320000 | 82 | 295 | 672 | 409 | 2,792,657 |
| 50f6d604 | The 11 new ones | 330000, 340000, 350000 | 70 | 189 | 475 | 358 | 1,798,909 |
| 612351c1 | 7 new and 5 older ones | 360000, 370000 | 13 | 54 | 94 | 99 | 193,873 |
| 4273615b | The 11 new and 12 older ones | 380000, 390000 | 38 | 146 | 312 | 308 | 1,031,843 |

No message was lost, repeated or changed. No rank computed another result, none saw that waves had parted its group, and no synced byte was lost.
On 4273615b only P8 broke, in two jobs. Nothing has been done for the known issues below, and those jobs did not meet them. Jobs that were still running when a row's time ended are not counted.

## What broke

| Promise | Job | What happened | State |
|---|---|---|---|
| P3, P23 | `--seed 12 borrowers`, on 60519ffc | The JSON of a drain onto a borrowed machine named no destination | Fixed in 50f6d604 |
| P146 | `--seed 330001 borrowers` | A drain of all nodes moved every rank, and then exited 1. It asked only the nodes that it knew at its start, which had been released | Fixed in f7cfb78f |
| P142 | `halfway` with the seeds 350013 and 350024 | The first node lost power between two waves. `ferry recover` exited 1, left an older version of a moved rank's open file under its name, and put the synced one beside it. The cause is inferred: the node lost unsynced writes, and so no longer had what the first wave had copied | Known issue |
| P142 | `--seed 350007 halfway` | The same after `ferry stop` on the way back to the first node, which had already been given an earlier state of the file | Known issue |
| P11, P104 | `--seed 320065 homecoming` | A healthy job exited 125, and a name that a rank had removed stayed at home. It had been one of two hard links, the removal fell into a further move, and the first node had rebooted. Eight short sequences by hand, none with a removal during a move, did not repeat it | Known issue |
| P104, P45 | `--seed 320032 comas` | An empty store stayed on a rejoined node. A move from a source that had lost power was still open there when the job ended | Known issue |
| P23 | `--seed 18 wave_weather`, on 60519ffc | An order's JSON lists a wave's commit, but not the way back. The history has both | The list calls P23 weakened |
| P13 | `--seed 310033 rival_weather` | A drain failed, since a rank waited for another's lock while their node was paused | The manual names that refusal, and the checker does not know it |
| P8 | `--seed 310016 relay`; `halfway` with 350015, 350033 and 380009; `borrowers` with 12 and 380021 | 48 to 61 control messages, and 68 and 132 in drains that waited for a machine | A count, and no result. Not traced |

The check of P142 first demanded the file's own name. It now also takes a name that ferry has pointed to, and counts those cases, so that a true loss stands out.

The gate also held a call now and then that should pass: `readlink` of a path with `..` in a link. `openat2` fails such a lookup if anything on the machine is renamed or mounted meanwhile. That cost only the waves, and 55c51163 repeats the lookup.

## Where the recorder or the checker was wrong

- The ranks' heartbeats read a link below `/run`, which the gate holds. So the first jobs never had a second wave, and passed. The new promises therefore count only jobs whose logs show that they reached the code.
- P101, P113 and P23 forbade what waves do on purpose. They now pass over the time from a first wave's commit until the group is whole, and over a commit that a way back has undone.
- P39 sought the lost node in the launcher's last 3,000 characters, which a list of kept versions had filled.
- Before a last loss of power, the recorder did not sync a node that a drain had only named with `--to`. That looked like 26 damaged files (`--seed 340016 waves`).
- The Fortran program has a file of the same name as the new load, and a signal for the ranks ended their shell. Five jobs failed for these two reasons.

## What did not run

- `tests/promises/emulate`, and so RDMA, NFS and mixed CPUs.
- Real cards for libfabric, a real GPU, and device pointers in MPI calls.
- Under `ferry sbatch`: preemption, time limits, and later runs of a script. For borrowing: deadlines.
- Waves on nodes with boot ids of their own, since the records are then on FUSE, whose paths the gate holds. Waves of Fortran or Python programs.
- Most older scenarios ran with one seed only, and 116 of them not on 4273615b.
- `halfway` and `waves` were changed during the audit, so their earlier seeds now give other jobs.

## Again after the last fixes

On d1c81562, 54 jobs of 13 scenarios ran from seed 410000, with 223 drains, 430 faults and 4.2 million messages. 194 of their 523 moves were in waves. The scenarios were those of waves, the fabric, bundles, GPUs, borrowed machines, `ferry sbatch` and the return of files.
No message or result was lost or changed, and the checker caught all 71 forged records. Four jobs broke a promise.

| Promise | Job | What happened |
|---|---|---|
| P146 | `borrowers` with the seeds 410028 and 410041 | One command drained two nodes, and one of the two borrowed machines died. That node's drain exited 1 and asked for no other machine, and its ranks ran on. This looks like [the drain that gives up after a lost race](many-at-once.md#a-shared-pool) |
| P11 | `--seed 410018 homecoming` | The job exited 125, because a version that kept its name on the first node was not the job's. It was not traced |
| P8 | `--seed 410014 waves` | A move took 77 control messages for 11 channels |

Beside that, all 62 tests of `make applications` ran on the same commit, twelve at once, and 60 passed. In two runs of NWChem, one drain each said that its node must stay on for "a job of yours under another group, or in another container".
We first blamed another test's job, but that sign is an abstract socket, which only the host's own network shows. `find_host_duties` reads the marks in `/proc` first and the sockets afterwards, so a duty that begins between the two looks unreadable. That this was the cause is inferred.
