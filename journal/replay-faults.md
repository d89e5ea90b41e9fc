# Trying to break replay

Replay landed at abe99a3. Someone who had not written it then listed what it promises, and attacked each promise.

| Promise | Held by |
|---|---|
| No result rests on a twin | `test_replay.py`, `test_hostile_twins.py`, `spec/replay.pml`, the differential fuzzer with `--method replay` |
| A twin has no effect outside itself | `test_hostile_twins.py`; the fuzzer, whose twins run the next lines before the rank does |
| A twin that fails, a full log and a lack of memory cost only time | `test_replay.py`, `test_hostile_twins.py`, `fuzz_replay_log` |
| The rank never waits for its log, and an abort leaves nothing | `test_hostile_twins.py`; every case of the matrix and the soak looks for a log or snapshot |
| It works under four MPIs, with OpenMP, Fortran, Python and bound ranks, without root | `test_replay.py`, `tests/lab/test_twins.py` |
| A fault at any step costs only time | The matrix, the soak, the failing calls, the simulator, the audit with `--replay` |

## What broke

**The vDSO.** The twin shares the restore target's memory. Digests cover the plain memory, and all other mappings are
made anew, except the stub and the vDSO. A twin that overwrote the vDSO, made it unexecutable or unmapped its data left a rank
that crashed after the commit. The options:

- Send every `mprotect`, `munmap` and `mremap` to the supervisor, which compares addresses. Each call then costs two context
  switches, and programs that allocate in every step make many.
- Compare those mappings before and after the twin. Chosen: the freeze reads smaps anyway. A difference aborts the move, and the
  next attempt has no twin.

**Futexes.** `pthread_join` waits on a futex that is not private, so the filter allowed such waits. In a read-only page of a
file that futex is the file's, and the twin took a wake-up from another process. Checking the address would race with the twin's
other threads. So the supervisor ends each such wait after 100 µs, and a join polls.

**Memory.** The limit was checked when log arrived, so not while the source was paused or cut off. It counted files' pages and not page
tables. It was also too low: 1.5 times the snapshot and 256 MiB, while a rank that allocates its state anew needs twice. A thread at the
destination now checks every 10 ms, against the rank's peak. Beyond the booking a twin gets only what the node can spare.

**The snapshot's buffer** is twice the rank and 512 MiB of address space, which is free only while nothing fills or counts it.
`mlockall(MCL_FUTURE)` fills it, and `vm.overcommit_memory=2` counts it. Such ranks get no twin. The exact size is now checked against
free memory just before the copy. A node takes one snapshot at a time, also for several orders, and allocates its memory beforehand.

**A freeze inside the recorder** kept the log mapped for good, and every later replay of that rank then failed. The freeze now lets the rank finish the record.

**The tests.** The only hold point was before the snapshot, so no fault met a twin. There are five more now. Every simulated twin died within about a
second, and a planted replay that never ends went unnoticed even after that was mended: the job finishes all the same. It has a scripted run. Two planted bugs had lost their
place in the sources, which `test_planted_bugs.py` now notices. The first test of the recorder could not fail, because it had the index of a field that then moved.

## What held

Files, names, locks, leases that the twin asks for, shared mappings, named pipes, standard input, terminals, sockets, System V and POSIX IPC,
children, signals, `int 0x80`, io_uring, core dumps and the access times of the user's files. A control run makes the same attacks
without ferry, and each observer must see its own. A forged control block, log or scanner changed no result.

Of 24 MiB, twins predicted 24 with two bound OpenMP threads and as root. They predicted 62 MiB of a NumPy program with 24 MiB of state, and
18 to 21 MiB of the ocean model under MPICH, Intel MPI and Open MPI 5. None of these twins failed.

These runs shared a machine whose load was about three times its cores. All passed.

| Run | Size |
|---|---|
| The matrix, at the five new hold points and with a waiting twin | 102 chosen cases, and the 10 of the sample |
| The audit with `--replay` | 52 jobs. In 16 of them: 289 moves, 666,261 messages, 223 faults; 18 of 302 twins reached the freeze |
| The differential fuzzer with `--method replay` | 56 programs. Each of three planted bugs failed one of the first 24 |
| The soak with twins; the simulator | 8 drains; 10,000 seeds with about 6,000 twins |

## What remains

- The whole matrix, the whole soak and the long audit have not yet run with twins.
- A twin's reads are real. inotify shows them, and they break another process's write lease.
- A twin waits for ever for what it has written to a pipe of its own. With `--method replay` the freeze then waited 60 s, which [is mended](bugs/twin-waits-for-own-pipe.md).
- A twin cannot read back what it has written to a file, which ends most twins of the audit's program.
- A twin cannot fork, so it is of no use to a rank that calls `system()` during the replay.
- The snapshot's buffer is part of the rank, so `ru_maxrss` can double. That also loosens the next twin's limit.
- The failing calls stop short of a running twin: a process can have only one seccomp listener, and the test has it.

## Four earlier changes to fault tests

| Change | Verdict |
|---|---|
| `check_lookup` reads the root's log, and not its standard error (7bb7156) | As strict: the same pattern, from the same node only |
| Four more steps in `test_only_unsafe_writers_are_refused` (3a3c1d6, 1ce476e) | Stricter. Every old step and answer remains, and a closed file must now be refused too |
| Scripted runs in place of four seeds (779b5bb) | Stricter. Two seeds were for one bug. Each of the three bugs, planted again, fails the first of 50 runs |
| `hold_at` adds `--method replay` for `source.replay` (abe99a3) | As strict: no other case's command changed. The new moment did shift the default sample and the soak's dice; the whole matrix lost no case |

## A destination that runs out of memory

`test_the_destination_runs_out_of_memory_in_mid_copy[copy]` failed in 2 of 6 runs on two busy cores. There its rank waited for over 15% of
its time, so the planner chose a twin, and no long copy followed the flush. The test then killed the twin, which is as large as the restore
target, and the move rightly committed. The test now names its method. New cases kill the restore target in a snapshot, and with its twin.

Both new cases failed: the drain went back to the node whose memory had run out, because every failure was blamed on the twin.

| Option | |
|---|---|
| Blame the node if the restore target was killed | A twin can use the memory up. With one spare, the drain would then fail because of a twin |
| **Try that node last, and without a twin** | Chosen. It is right whichever was at fault. Ranks still follow others of their order that have local files |
