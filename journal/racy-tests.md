# Tests that fail now and then

## The problem

Four of six runs of `make test` failed, mostly on different tests. With 2,600 tests, a run passes nine times in ten only if the average test fails less than once in 25,000 times.
Repetition cannot show that. So all system tests and their harness were also read, as were the reproducers that are new or depend on a move's phase.

## What runs found

The machine had a load of 150 to 330 on 32 cores. A shuffled run of 528 system tests and one of 690 reproducers, with two workers for each core, had no failure. Other runs had these:

| Test | Cause | At fault | Now |
|---|---|---|---|
| `test_groups_on_one_node_keep_their_own_tables` | After a move had returned, the status gave a pid that had ended | ferry | [Fixed](fresh-status.md). The test is unchanged |
| `test_a_thousand_moves_...` | Probably the agents' memory. The report cut the figures off, but it grew by 3.4 MiB of the 4 allowed in a run that was watched, while threads and descriptors stayed level | ferry | [Fixed](bugs/agent-keeps-freed-memory.md). It grows by 0.1 to 1.0 MiB, and ends at 6 and not 14 |
| `test_the_event_loop_touches_no_file_when_...` | An agent looks into every process of its user, so into those of all other tests. Under strace that took 60 s, twice | The test | Tests under strace have a user of their own |
| `test_generated_files.py`, as root | A process elsewhere on the machine was stuck in the kernel, and ferry rightly refused. Three reproducers make such a process | The tests | They take turns. A process that is stuck for another reason still fails them |
| `memory/many-files-near-memory-limit` and `limits/pids-of-large-job` | They take 21 s and 3, and had not ended after 120 | Not known; probably the load | Unchanged |
| `test_nodes_drained_together_...` and `test_every_first_node_...[ocean]` | In two separate jobs the destination's agent was silent, for 14 s and for 8, and both went on in the same second. One drain gave up. The other [repeated its messages beyond the bound](bugs/messages-in-long-freeze.md) | Probably ferry; see below | An agent asks before it locks a CPU |
| Eleven of `test_collectives.py`, in one run | Each move that was read had been refused after about 8 s, for a silent destination | Probably the same | Likewise |
| `test_a_twin_that_is_wrong_and_harms_ferry_...[no-log]` | It saw a change of a semaphore, which that twin never touches. It sought its key in every column of `/proc/sysvipc`, so another test's id could match | The test | It reads only the column of keys |
| Six of `test_failing_calls.py`, and LAMMPS under `mpirun` | Out of time, at a load of 200. The former take up to 345 s of their 900 | Not known; probably the load | Unchanged |
| Two of `test_hostile_twins.py` | Not known. The output was lost, and they then passed 21 times | | Unchanged |

An agent claims CPUs by file locks, on its event loop. Where other jobs held them all, it made two lock calls for each CPU and rank. Each such call waits for any reader of `/proc/locks`, and some tests poll that file.
At a load of 200, 16 calls took 1 to 7 ms alone, and up to 515 ms beside one reader. 16 questions by `F_OFD_GETLK` took at most 18 ms. So the agent now asks first.
That fits the silence, which lasted 1.7 s for each arriving rank, but no stack was taken during it, and no test shows it. A claim that succeeds, and its release, can still wait.

## What reading found

None of these has been seen to fail.

| Kind | Where | Change |
|---|---|---|
| A pid is used again | The machine starts 1,200 processes a second and has 32,768 pids. The harness searched `/proc`, which can take seconds, and then signalled what it had found | A `Pid` knows its process's start time, and a signal to a later process is left out |
| A process forks between the search and the signal | The loss of power of a host with sshd or slurmd | `kill_all` searches until none is left |
| A port is given away | A standing agent that is stopped and started again | The harness keeps the port bound |
| A lock that holds nothing | The claims on cores were POSIX locks on `/dev/null`, which `subprocess` closes at every start | Locks of the open file. The tests of snapshots and slow sources claim their cores too |
| A thread, descriptor or process goes after it was listed | Pinning a node's threads, and reads of `/proc` in nine files | `of_those_left`, or a wait for the old keepers |
| An assertion comes before its effect | A line of the log; the status after a move that no command had ordered; new links after a reset; an agent's knowledge of an exit | Each waits for its condition |
| The planner's choice | Faults that must strike in a pre-copy or in a long copy. A starved node skips the first, and a twin shortens the second | They name the method |
| A known bug shows only within a second | `mremap-of-part-replaced-in-pre-copy` must fail, and would pass if its shell came late | A hold point keeps the move in its pre-copy |

No short stage draws a fresh seed: the fuzzers and `promises-short` use 1, and `differential-short`, the simulator and the generated files count from 0. Their timing still differs from run to run.

## Wrong guesses

- **The tests of the planner's own choice would fail on a busy core.** They passed three times each with two hogs a core, and those that were tried passed with eight. They are unchanged, and still depend on measured times.
- **A spare might have no pid yet when the job is `running`,** and an agent might still open files after it has said that it listens. Neither showed in about 20 starts each. The harness now refuses to signal pid 0.
- **A family could be read from the `children` files,** which spares the search. But a child changes its parent thread when that thread ends, and could be missed.

## What is left

- A rank grows by about 4.5 KiB with each of its moves, and its neighbour by 2. The cause was not looked for.
- Some reproducers wait for a minute by design, under a limit of two. At a load of 250 five cases took over 90 s.

## What a second reader found

The fault tests that had gained `--method pre-copy` no longer struck the default method, and none had been seen to fail. They are as they were, and so is the relay's test of lost ports.
Four tests without faults stay looser than before. The thousand moves' memory may settle for 10 s, one booking test forces its method, the test of umasks first waits for old keepers,
and the test of a parted group waits for its status. `ShareTheRanksEvenly` hashes far more keys than a job has first nodes, so it overstates how even the directory's shards are.

## A job that ends just after an outage

`test_by_default_a_job_outlasts_an_outage_of_the_switch_and_says_so` failed once, since the launcher never said that the wait was over. Its logs show that the job ended 0.8 s after the launcher had found its root again.
The notice needed a view with every rank, and none counted once the job was ending. A good end now counts as that view. The test is unchanged, and no other forces this order.

## A failure that the kernel cannot give

`test_no_failing_call_harms_the_rank[tree-0-4]` once lost the destination's agent, when it failed a worker's last `munmap`. Two workers end after each move, usually just after the test has stopped counting.
The C library then frees a cached stack of 8,392,704 bytes, and calls `abort` if that fails. A program of eight detached threads under `strace -e inject=munmap:error=ENOMEM` dies in the same way.
The kernel fails `munmap` only if it must cut one mapping in two, and a stack with its guard page is two mappings. So that size has joined the test's list of calls that cannot fail. Every other `munmap` still fails in turn.
That this was the call of that run is inferred: its log did not have the size.

## The kernel's SIGXCPU comes early

`review/cpu-limit-signals-doubled` and `state/cpu-limit-signals-come-late` each failed once. They counted signals up to 0.2 s before the next was due. The kernel judges the limit by ticks, and the program's clock is exact.
With no ferry, ten runs on busy cores got the signal of second 4 between 3.91 and 4.00 s. That the drift had reached 0.2 s is inferred. Both cases now demand each signal within half a second of its time, which the old ones did not.

That was not enough. Under the whole suite's load, an independent tester (a model) saw the signal of second 5 at 4.0 to 4.3 s with no ferry, and both cases failed. It rewrote them to read the kernel's own tick clock too. A developer (a model) has checked those versions.

## One test's mount in all others

`test_a_drain_goes_on_while_the_file_system_of_the_logs_hangs` mounted its FUSE file system in the machine's own namespace. Every node that another test made meanwhile got a copy, which hung and then vanished.
That probably showed [a real bug](bugs/mount-parts-a-group.md) in a test that runs beside it. It now has a mount namespace of its own, and is otherwise unchanged.

## A snapshot on the top of a peak

`test_a_twin_takes_no_memory_that_is_neither_booked_nor_spare` failed once. Its rank filled and freed 400 MiB in every step, and the log shows a snapshot of 419 MiB. A twin may keep what its snapshot holds, and 16 MiB for its log, so this one never grew, and rightly went on.
It also failed in 1 of 36 runs on busy CPUs, after a snapshot that sent nothing. That run was not traced; its rank may have had no further peak before the freeze.
The rank now peaks once at its start, and again only after the snapshot has arrived, and the move waits for that. The limit and the assertion are as before. The other test with such peaks holds for a snapshot of any size.

## A blackout that came too late

`test_under_slurm[blackout]` failed once, and its output was lost. It stopped the agents, ran `scancel`, and then killed them. But Slurm sends SIGCONT and SIGTERM to a job that it ends.
With a pause of 0.2 s before the kill, the agents brought the files home in 2 of 2 runs, and the next job rightly started. The test now stops the launcher too, and kills the agents before `scancel`. It passes with pauses of 3 s before that command and 1 s after it.

## Not reproduced

`test_a_drain_during_a_reboot_keeps_the_node_drained` passed 138 more times, 108 of them with three tests on each CPU. One guess was that the root's offer to an absent node, which lives for 5 s, could carry holds from before the drain.
In 48 of those runs the drain was put off by up to 5.5 s to provoke that, and it did not show.
It has since failed once more, with its logs kept. The new agent rejoined without the hold, and 67 ms later drained itself, as "it was drained, and has not rebooted since". So the guess was probably right, and the node stayed drained.
But `ferry watch` had logged "has rejoined the job as a spare", and the test waits for its words "has not rebooted", so it timed out. [That is mended](#four-failures-of-one-whole-run).

`mpi/twin-waits-for-file-request` made 501 moves, with up to eight jobs on four CPUs. The longest freeze was 2.9 s of the 5 allowed, so [its earlier fix](bugs/slow-twin-falls-behind.md) stands.

## A set-up that needs its CPU

`records/dry-run-loses-its-keeper` watches a log, and must stop an agent within one round trip. Beside four busy loops on three CPUs it missed that moment in 6 of 20 runs, and on quiet CPUs in none of 28.
With `nice -n -20` it passed 20 of 20 under that load, but lost the race again in a fresh clone's `make test`.
It now holds the source at `departure.files`, kills the keeper, and waits until that is dead. No step depends on a time.

The first attempt held the destination before its booking and paused the source meanwhile. The destination then never got ready, since it waits for the source's streams.
The point was first called `source.files`, which broke the collection of every system test: the fault matrix reads its moments from such names.

## Tests that saw each other's processes

`HiddenObstacle/MappingUnderAnotherName` and `test_generated_files.py` failed when ferry rightly named a stuck process of another test. Each system test and each stage now has [a pid namespace](test-queues.md), and the tests no longer take turns for that.

## A try that outlasted the pause

`test_process_outside_the_job_that_takes_the_lock_stops_the_job` once waited in vain for the lock to be free, at a load of 90. It pauses the destination's agent, and then lets the source release the lock, which it did 16 ms later.
The agent has the new process try for the lock, at first every 20 µs. A try that has begun goes on without the agent, and one that gets its CPU late takes the lock. That this happened is inferred: the logs show only that somebody held it.
The test now also waits until the new process is at rest. Its assertions are as before.

## A step that Slurm kept waiting

`sites/heir-keeps-unrelated-files` and `sites/heir-loses-its-own-restart` each failed once in their set-up, with no output. In 150 runs, 24 at once, the first failed once more. Its script's second plain `srun` had waited for 39 s, with no step left on any node and no process of ferry's.
That it had asked before Slurm knew of the first step's end, and was not woken, is inferred. These two are the only cases with several plain steps in a row. Those steps now have `--overlap`, and so need no free CPUs.

## A timeout that hides a refusal

`limits/status-names-running-static-program` failed in one of three whole runs: its dry run gave only "timed out after 10 s". That refusal is tried again every 200 ms, so the timeout probably fell into an attempt and replaced the reason.
That was [ferry's fault](bugs/timeout-hides-refusal.md). The case is unchanged.

`apps/listener-for-job-script` failed in two of three whole runs. Its rank gave up after 10 s in `accept`, and the refused drain before the script's call takes about 8 s, or more under load. The 10 s now begin at the script's call, which must also receive the right bytes.
A second reader (a model) found it as strict: an empty reply, a closed listener, a hang and a failing status each fail it. Only the length of the refused drain is no longer bounded, and no promise covers that.

## A spare that other drains were probing

`test_twelve_notices_fill_twelve_spares[health]` failed once, with four ranks on one node. Its notices come up to 2 s apart, and each drain probes its spare beside the next three, which the next drains then get.
In four runs on four CPUs, the logs gave sound spares of 12.5 MB/s as low as 0.1 to 1.1, both alone and side by side. Two such probes in a row make a drain leave its spare, and the last drain then has only nodes with ranks.
Those four runs passed, so that this was the failure's cause is inferred. A destination that seems slow is now probed a third time, alone, when the earlier drains' probes are over. That costs up to 0.5 s, and only a drain that would have left.
`Trial.TheProbesOfOtherDrainsDoNotCondemn` has rates like those of the logs.

## A past that was slow too

A node that was slow from the job's start went unnamed on a busy machine, and was named on a quiet one. Such a node is judged by a rule of its own, which held only while it had no earlier samples.
Two good samples in a row began a new stretch of slowness, and the slow samples before them then counted as its past. The rule now holds until the node has had a whole window without a slow sample.
`StragglerDetector.AHogFromTheStartIsLeftAlthoughItHasPausedOnce` shows it. That this caused the failures on real nodes is inferred.

## Four failures of one whole run

A run of `make test` failed four of 4,000 tests. Its disk had filled up, which also failed two builds and probably the two cases of `home`; their logs are lost.
The others, and three that had failed earlier, were faults of ferry. Most showed at once when four copies of a test shared two CPUs.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `test_a_drain_waits_for_a_child_until_its_timeout` | 7 of 12 | After a refusal that names a loss, a rank is inspected again as if that were accepted. That pass marked the socket as one that had passed, so later looks blamed each new `sleep` that had inherited it. No two rounds agreed, and the status named no obstacle | A descriptor has passed only with the losses that were accepted then |
| The same | By reading | A timeout that ended a retry gave two outcomes for one rank, and one that ended the first attempt gave no cause | One outcome, with the last refusal or the obstacle that the status knows |
| `test_the_event_loop_and_a_ranks_tracer_touch_no_file_on_a_disk[replay]` | 2 of 16 | The watch for hung ranks took the first argument of any call for a descriptor, and looked up `/proc/PID/fd/-1` | A negative number is no descriptor |
| `Refusals.LockThatAnotherProcessWaitsFor` | Once; the cause is inferred | `/proc/locks` skips lines between two pages while others lock and unlock, and the search for waiters read it once | A list of more than a page is read six times |
| `test_a_drain_during_a_reboot_keeps_the_node_drained` | Twice | The root's offer to an absent node lives for 5 s, and carried the holds of its first moment | A new hold ends the offer that waits |

We first took the second row for the whole cause of that test's failure, since it was plain from the code. Only the runs on two CPUs showed the first.

## A signal before the first word from the job

`mpi/sigterm-cuts-checkpoint` failed once at a load of 150. Its log shows that the ranks were at work, and the launcher had its SIGTERM, before the root had first reached the launcher.
The launcher passed a signal on only while it saw every rank, and otherwise stopped the job, so the program could not save its state. In its first 10 s it now passes the signal on in any case, and stops the job if that is not confirmed.
The case is unchanged, and no other forces this order.

## A descriptor that closes three times in a row

`Trees.AScriptThatStartsProgramsAllTheTime` failed once under TSan, and then passed 32 runs. Its shell closes pipes all the time, and each of the three looks at the running process had met a descriptor that closed during the look.
Such a descriptor was already skipped while the list was made. It now is when it is described too, since the freeze looks at all again. The test is unchanged.

## A fault before a node's first report

`test_a_fault_during_mpi_init_that_heals_in_time_costs_only_time[mute-2]` failed once. Its logs show that the node was muted after it had found its parent, and before the root had answered.
The job was stopped 30 s after its start, which is the limit for a node that has never reported. The status calls such a node "starting", and the test waited for "lost", so it never healed the fault.
It now waits until every node has reported before it strikes. Its limits and assertions are as before.

## Messages that land while the receiver has no CPU

`mpi/strided-receives-copy-all` failed once, with 120 MiB more where 32 are allowed. With twelve copies on eight CPUs it failed 4 of 168 runs, and as often with 0.3.0.
All of its 64 messages were under way at once. While the program's thread waits for a CPU, the service thread lands them, and the manual says that each then holds its size until the program next polls.
The test now has four under way, and still keeps all 64 requests until its end, which is what the fault needed. Its limit is as before. It passed 168 of 168 runs under that load.

## Two threads that make windows under MPICH

`test_the_calls_do_what_the_standard_says[mpich-abi]` failed once, with an assertion inside MPICH 5.0.2's `MPI_Win_free`. Its program did that in 3 of 679 further runs.
The fault is MPICH's. Under its own `mpiexec`, without ferry, a program in which two threads each make and free 300 windows failed 304 of 311 runs, 144 of them with that assertion.
That part of the test now runs only under the other MPIs. No second reader has judged this change.
