# The audit: its checks, runs and findings

[docs/internals/promises.md](../docs/internals/promises.md) says what the audit holds. This page says how its later checks were chosen, and what its runs found.

## Checks for "fail closed"

The audit had held 202 jobs of 202 while a move could still let two ranks into one locked section, change a file's inode number and lose a signal.
Its program did none of those things. The new checks come from the manual alone, and were first run against the code from before the fixes (24e4280), with seed 1:

| Scenario | What the old code broke |
|---|---|
| `locks`, `locks_in_weather` | Two ranks were inside one `flock` section. Then a move stopped the job with 125, since another rank had written the file of an `fcntl` lock |
| `children` | Ranks' children shared pids, `drain --timeout 60` gave up on a child, and 4 signals to frozen ranks were lost |
| `local_disks` | The first commit stopped the job: another file had taken the name of one that travelled |
| All that had a commit and went on | A file in `TMPDIR` changed its inode number |

Only doctored records have failed `old-copies` or shown a false obstacle: the old code died before a drain, and had no `movable` at all.

- **Locks** are judged by a counter, not by clocks, which differ between nodes. Threads take them, and not the steps: a frozen rank
  soon stops every other rank's steps, and then nobody would compete. With one turn in four waiting in the kernel, ferry put moves off for
  5 s at a time, as documented, and one `move` took 17 s. Now one in sixteen waits, and the rest poll, which is what finds a gap.
- **A signal to a pid** may be lost once the rank has left that pid, and an outsider cannot see the commit. So a signal is due only if a
  later `status` shows the same epoch and the process still lives. That excused 1 of 3,628 on the new code. None may come twice.
- **A fault at the destination at any instant** must not harm a rank that has arrived, or the audit would blame ferry for the program's own error.
  A full disk fails that test. Creating a rank's file with `O_EXCL` passes it, because that does nothing once the rank is there.
- **Renaming old copies had emptied an old check.** Diaries left on other nodes must be prefixes of the last, but they were looked for by name.
  The audit now reads the `.ferry-stale` copies, and counts them.

Two wrong guesses, both the audit's. The launcher's `SIGUSR1` also reaches a rank's children, as `mpirun`'s does, so `children` ends by a signal to
rank 0's pid. And a command's last attempt may have failed for a child although the command succeeds, because another command has moved the rank.

The three new scenarios of the short form take 56 of its 397 seconds of jobs.

## Runs after the fixes

All on ten cores of one machine, with five to nine jobs at once and other tests beside them. The load average was 150 to 290 when sampled
for cf2ae75, and about 80 for 3a3c1d6. No job was repeated. "New four" are `locks`, `locks_in_weather`, `children` and `local_disks`, troubled for 20 s.

| Commit | Jobs | Seeds from | Held | Messages | Commands | Moves committed, aborted | Faults |
|---|---|---|---|---|---|---|---|
| 3df3144 | One round, without the new checks | 11001 | 33 of 33 | 3,712,553 | 5,768 | 766, 144 | 187 |
| cf2ae75 | Two rounds | 12001 | 74 of 74 | 4,988,742 | 10,655 | 1,778, 494 | 1,442 |
| | MPICH | 12101 | 36 of 37 | 1,952,745 | 4,281 | 637, 160 | 751 |
| | Intel MPI | 12201 | 37 of 37 | 2,842,182 | 3,398 | 742, 209 | 714 |
| | Open MPI 5 | 12301 | 37 of 37 | 1,419,439 | 5,376 | 1,033, 271 | 765 |
| | New four | 12401 | 39 of 40 | 1,478,910 | 15,703 | 1,175, 456 | 11,175 |
| 3a3c1d6 | Two rounds | 13001 | 74 of 74 | 4,873,961 | 9,793 | 1,809, 405 | 1,510 |
| | New four | 13401 | 24 of 24 | 1,316,000 | 9,947 | 868, 315 | 6,775 |

Most of the faults are files put in the way for a few milliseconds. Together these runs had 448 locked sections with a move inside,
and 17,339 signals to the pid of a frozen rank.

| Found | Now |
|---|---|
| `local_disks --seed 12410 --seconds 20`: `drain` exited with 0 while the node still had the hidden `.ferry-arriving` copies of two moves that had been aborted some 30 ms before. `Handover::find_duty` does not wait for an aborted arrival to be discarded. If the node then loses power, they stay until another rank arrives in that directory | Not fixed in 3a3c1d6, whose run only missed the instant. The check stands |
| `exile --seed 12101 --mpi mpich`: processes were left. Moves had put all three ranks on the node that was then cut off, and the job went on there without its launcher, as documented | The audit's fault. It now stops such a job from that node, and then requires that nothing is left |

## Earlier runs

Commit 84aa0de, whose `src/` is that of 6e73b6b. **All 202 jobs held**, with the seeds of the run before, in which four had failed.
Jobs that a fault must stop are among them, and none was repeated to make it hold. The soak and other tests loaded the one machine
meanwhile: its load average was 55 to 210 when sampled.

| Where | Seeds from | Jobs held | Messages | Commands | Moves committed, aborted | Faults |
|---|---|---|---|---|---|---|
| One machine, Open MPI 4, three rounds | 10001 | 99 | 7,879,442 | 11,791 | 2,631, 607 | 551 |
| MPICH, one round | 10101 | 33 | 1,627,754 | 2,603 | 679, 164 | 134 |
| Intel MPI, one round | 10201 | 33 | 2,192,823 | 4,311 | 663, 197 | 163 |
| Open MPI 5, one round | 10301 | 33 | 1,152,159 | 6,289 | 887, 298 | 204 |
| Eight machines, floods of tiny messages: pauses, partitions, and packets lost (up to 15%), doubled and reordered | 111 | 1 | 2,982,563 | 1,311 | 351, 127 | 8 |
| Pauses and partitions of up to 38 s; every pair of 24 ranks talks, with 54 descriptors each | 112 | 1 | 855,551 | 986 | 229, 118 | 9 |
| A source loses power in mid-move | 113 | 1 | 215,939 | 439 | 76, 39 | 1 |
| Two destinations lose power in mid-move, and one drained machine; all rejoin. Three more are drained and destroyed while the job runs | 114 | 1 | 1,056,726 | 2,816 | 459, 219 | 6 |

The eight were virtual machines with four cores and no shared files, and ran 14 ranks or 24 as `nobody`. One also ran the launcher.
A destroyed one took its old copies of the diaries along. The job that lost a source ended with 125 and (names shortened):

    ferry: node n6 was lost (silent for over 60 s) with ranks 0-1, in phase pre-copy of moving ranks 0-1 to n1

Its two `TMPDIR`s there were gone once the agent had restarted. All jobs but MPICH's were searched for warnings about the MTU,
and only those of `narrows` had any.

Before, four of 203 jobs failed at 1e8a174: the first three findings. Three of 370 failed at 39de37e, one of 202 at e259ea4, five of 339 at 996c280
(where five more were not judged, for lack of disk or time), none of 103 at af75295, and none of 202 at 8c75a51 or at 3f221d2: the next six.
That a seed holds later proves little, as it does not fix timing; the bugs have tests of their own.

## Earlier findings

| Found | Now |
|---|---|
| `narrows --seed 10001`, and `10301 --mpi openmpi5`: behind one port that lost large packets, three moves each froze a rank for a minute. The job made almost no progress for over 200 s, and the audit allows 180. It then went on, and lost nothing | Fixed in 6e73b6b: a copy whose packets are lost is given up after some 15 s. Its test fails without the fix, and both seeds have held twice since. Each source still loses those 15 s for each destination |
| `crash --seed 10201 --mpi intel`: a rank that had never moved wrote its last pulse twice, with the same time, as the job was stopped | The audit's fault, mended in 84aa0de. libinfinipath answers SIGTERM with `exit`, which flushes the diary while another thread does. A loop with neither ferry nor MPI repeated a line in 94 runs of 100, and in none without that handler |
| Seed 115: the third machine could not be drained in five tries, so the audit never ended the job | The audit's fault: its own operator kept draining the only two destinations. Each `drain` said so and exited with 1, and the job ran on. Its diaries were copied while it ran, and so prove nothing. Seed 114 has since destroyed three, with five machines left |
| A node that had lost power in one job kept that job's contact file. Once some of its nodes were gone too, `ferry status` there took 10 s and said "several jobs run" | A job that answers now goes first. The 10 s remain |
| `rift --seed 7201 --mpi intel`: before any fault, at a load average near 500, a move that had to succeed was refused, as "the destination was silent for 2.5 s" | Eased in 32d0bb2 and 9c53800: a destination whose kernel answers [gets 8 s](fault-testing.md#a-crowded-machine) while the rank runs. The seed has held since, and no due move was refused, but the load stayed under 400. A starved machine can still fail a move: after the 8 s, or after 2.5 s once the rank is stopped or in the minute after a long wait in vain |
| `pauses --seed 7003` and `7004`, `throng --seed 7001` and `7002`: ranks could not write their diaries, and exited with 70 | The machine's disk was full, with the audit, the soak and the matrix running at once. ferry stopped each job and named the rank |
| `crash --seed 5007`: the launcher named the lost node and rank, and then died of a `SIGUSR1` instead of exiting with 125 | Fixed in 996c280. Its test races the exit: against an older build it failed in five runs of six |
| `interrupts --seed 3001`: two `TMPDIR`s outlived a job that ended while moves were being prepared | Fixed in 9d80dc0. The audit could not see keepers on stand-in nodes, and now counts them |
| `edges --seed 3201 --mpi intel`: a `status` that spanned the job's normal end called all ranks lost, at old places | Fixed in e259ea4 |
| `crowd --seed 3201 --mpi intel`: the audit switched a node off under a shell of its own, and blamed ferry | The audit is mended. All else in that record held |
| Without a shared file system, a closed file stayed behind in silence | It travels; [the manual](../docs/reference/local-files.md) has what does not |
| A rank that kept replacing a restart file by renaming was refused, where both nodes saw the same directory | Fixed in 97b241b |
| After two directories were exchanged by `renameat2`, the files of one stayed behind in silence | Fixed in 97b241b |
| A launcher that was replaced alive printed lines in turn with the new one, so both had gaps | Fixed in d310497. The audit first excused such a gap, wrongly, and does so no more |
| On real machines, a `move` that a partition cut off from its source left two committed attempts out of its JSON. The history had them | Fixed in 2fb2365: an order has an id, and a source that stays out of reach is `unanswered`. Without that fix, `hangups` failed in two jobs of three |
| A closed named pipe stayed behind | Refused by name |
| Behind a port that lost large packets the job went on, but every move across it timed out | Fixed in 59c9402, but for the delay of the first finding |
| With 2,048 ranks of another job on its cores, `weather --seed 11` at c43417d ran out of the audit's 180 s. A move of five small ranks took 291 s, and committed | Not changed: the threads that copied had got under a second of CPU each in four minutes. That record was not judged further |
| An untouched `PROT_NONE` private mapping of a file that is gone is read whole since 0da43d7. By hand, one of 512 MB froze its rank for 0.47 s | Not changed |
| Since 1df6458 the unwritten pages of such a mapping are not read if it is of huge pages. If its file had contents there, they are zeros after a move, with no error | Not changed. Found by reading; no test maps huge pages from the pool |
| The warning of files that stay behind also names other ranks' files, which travel with those | Not changed |
| A node that dies takes the last seconds of its history along | Documented |

The audit missed bugs that were found otherwise. Open MPI 5 could not move for an ordinary user, unless a job of root's had
once run on the machine (fixed in 6f12ae8). And a moved rank could [lose data](files.md#deleted-but-not-gone) in a file that was,
or only looked, deleted (2287711, cbf0189, 0da43d7).

## Collectives, relays and full nodes

**Problem.** The audit's jobs hardly reached the new code. They had at most 32 ranks, and a rank's first 32 links are direct. They repeated a sum once in 12 steps, and ferry learns its order after up to 1,040 calls.
P124 to P134 come from the manual, and nine new scenarios hold them. [The results](../tests/promises/results.md) list the runs. No job was repeated, and none of the new scenarios is in `make test`.

| New code | How a job reaches it | Seen in 111 jobs |
|---|---|---|
| Collectives | 48 calls a step, on three lasting communicators | 949,278 exact calls and 724,658 sums of reals never reached the library. No log shows that, so a preloaded library counts |
| Relays | 48 ranks that all talk, or 14 with `FERRY_RELAY_HALOS` | The logs have 502 ends of trunks |
| Exact tracking | 64 or 128 MiB that are seldom written | 338 lines of the logs on memory that the freeze skips |
| A snapshot without room | Four ranks of 520 MiB in a cgroup of 2,500 MiB. Most of these jobs had four cores, and so no spare one | 64 snapshots. The buffers that were looked at had 76 to 108 MiB |
| Huge pages | A dense mapping with no advice | Ranks saw it on huge pages 120 times |

- **Sums of reals** cannot be compared with `mpirun`'s, whose order differs. The first sum of each kind is the library's, so all later ones must equal it. Equal terms would hide a stale post, so each step scales them by another power of two.
- **P128 first had no checks at all**, since a fault was always near. `leavers` has no faults. It still has only 6 checks.

| Found | Now |
|---|---|
| `janitors`, in 3 of 6 jobs: all ranks succeed, and the status is 125. The scenario starts a second job of the same user, whose logs lie in `/tmp`. They travel with the first job, although no rank touches them, and are then taken for its own version. The manual says that what the group has not changed is left alone. The checker files this under P11, for a loss of power nearby | [Fixed](files-go-home.md#a-file-that-is-made-anew-on-a-wiped-first-node). The scenario is unchanged |
| `lost_destinations`, `casualty`: a killed destination leaves directories behind | Open, and known before, but for the ranks' scratch directories |
| A new process that is killed during the comparison gives the reason "it has 15 descriptors, and would have 0" | The move aborts rightly. Only its words mislead |
| Some twins got `SIGSEGV`. The one such record that was kept had threads and windows | No result changed. The cause was not sought |

Reading the commands with `--here` gave two more points, which no job has shown. An idle standing agent queued about ten orders, and dropped further ones in silence, although a drain and an undrain differ. 5f2e3024 fixes that, without a test.
And `undrain --here` answers before the job's root knows of it, where `undrain NODE` waits.
