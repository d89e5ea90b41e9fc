# The tests that changed with groups, stores, deadlines and outages

Moving a node whole, placing drains as one problem and waiting for silent nodes changed or removed many tests of 73ba6eef. The rule was that no limit, timing, workload or seed changes.
A test that parts ranks may gain the declaration, and one that waits for a deleted mechanism needs a replacement that is as strict.

An AI model that wrote none of the changes read the differences from 73ba6eef. No person has. The verdicts come from reading, unless they say that a test was run.
The audit's port and the changes to `tests/promises` were sampled.

## As strict as before, or stricter

| Tests | Change | Reason | Verdict |
|---|---|---|---|
| Those that part ranks | `--independent-ranks` or `--accept local-sharing` | A group stays together | Allowed. Two refusals in `test_ipc_objects.py`, and some in `test_local_sharing.py`, now name the group in place of the file |
| `test_local_*`, `test_staged_*`, `test_unseen_input.py`, `test_travelling_files.py`, `test_other_users.py` | A refusal became a move, after which the rank's view is checked, and mostly the destination's own files | Files travel into a private store | Same question, mostly stricter. None is deleted |
| Tests of durability, aborts and full disks, among them `test_power_loss.py` and the fault "name taken" | They look into the store, and cause the abort there | Nothing of the destination's is replaced | Same verdicts. Some sizes and set-ups had to change to reach the same moment |
| `tests/differential` | Final files are read on the first node; spares must be unchanged | Files go home | Stricter: two excuses are gone |
| `tests/applications` | Spares get no input | They need none | Stricter |
| `test_lock_gap.py`, one test of `test_locks.py` | Expected failures became passing tests; the stranger takes a write-only POSIX lock | A lock is handed over as a shared one | Stricter. Two `test_limit_` tests state what remains |
| `test_reclaim.py`, ranks with nowhere to go | Two nodes in place of three | A notice now oversubscribes | Same question. The old layout is a test of its own |
| `test_networks.py`, `in_mid_copy` | Bytes are counted from the start of the copy | Probes go first | The fault comes at the same moment again |
| `fork-as-another-user`, `pids-as-another-user` | The counter is set to the range's last pid | A counter beyond it now stops the job | Same question |
| `unit/protocol/directory/fixture.h` | States 60 s | That was the default | Keeps the tests as they were |
| `placement_test.cpp`, `task_test.cpp`, `spreader_test.cpp` | New interfaces; no partial placement | A drain is all or nothing | All seven tests of placement have a successor |
| Unit tests of notes, stale copies, left copies and areas | Deleted | Their code is deleted | The user's questions are asked by `test_local_files.py` and `test_staged_*` |
| Simulator | More faults and checks; the real placement decides what is inseparable; two planted bugs follow moved code | Storms and deadlines | No check was removed. More dice are drawn, so a seed replays another run. That each planted bug is caught was not checked here |
| The cases of storms, outages and staging out | Ported to `test_storms.py`, `test_deadlines.py`, `test_outages.py`, `test_launch_files.py` and `stage-out-after-drain` | | Counts, sizes, rates, waits, limits and the seed are kept. The nodes share `/tmp`, pids and clocks, which the cases' did not |
| `tests/audit` | [Ported](one-checker.md) and deleted | One checker | The 27 scenarios keep their sizes, and each of the 73 forgeries has a successor. The dice differ. Faults on stand-in nodes are no longer recorded |

## Weaker, and mended

| Test | What was lost | Now |
|---|---|---|
| The three `*-silent-server` cases | Their data is at the server before the drain, so they cannot fail on their subject. Nothing in `make test` saw a drain exit 1 for `unsynced-mounts` | The test on real NFS, with data waiting, is part of `make lab-short`. It passed |
| `test_fault_matrix.py`, "nothing went ahead" | A probe alone sent the 2 MB that it asked for | Probes are subtracted. One case was run, and passed |
| `stuck-stranger*` | The rank keeps its file open, where it had closed it | `stuck-stranger-near-closed-file` has the old workload, and must move rightly. It passed. The refusal for a closed file is gone by design |
| `test_planted_bugs.py` | It did not look for the places of the storms' bugs | It does, and passed |
| The audit's `edges`, now `fringes`, and the forgeries | Ranks no longer lingered before `MPI_Finalize`. A forgery that found no material passed | Both are restored in `tests/promises` |

## Weaker, because the product now promises less or the fault is a limit

Each of these passes by an edit, and is no evidence of a fix.

| Tests | What they now accept |
|---|---|
| `pids-of-static-program` | A stop with 125 that names the cause, which is how it ended in 3 of 3 runs. Only `pids-of-patient-static-program`, which waits for ferry, runs to its end |
| `nameless-file-of-outsider` | The rank reads an old copy. The case now states that limit. A lab test covers NFS, where it is fixed |
| `cpu-time-in-proc`, `nameless-file-named-by-raw-call`, a twin's reads | The first two were expected failures, and are deleted with no successor. The third now asserts that the read shows. All are [limits](harmless-changes.md) |
| Ten cases about FUSE's locks, caches and `close` | The one refusal of FUSE. Six of them used to test a finer mechanism, which is deleted. With `--accept fuse` the faults remain |
| Every other test on FUSE, where that stands in for a server | `--accept fuse`. `locking-writers-drained-together` and `unlocked-mapping-on-fuse` left the list of false refusals with that option given |
| `semaphore-of-another-job` | A refusal until `--accept ipc-objects`. It moved with no option before |
| `test_no_new_file_gets_the_id_of_a_deleted_one_that_is_mapped` | `--accept nameless-files`, since its file has a second name. The assertion is the same |
| All of `tests/lab` | `--same-everywhere` for the directories that come over 9p. Without it a drain had not ended after 180 s, while the search for local files walked `/usr` |
| The simulator's storms | Staggered drains were given a deadline after one storm had stalled twice. [Without one they still can](storms.md) |

## Not passed

P104 in `tests/promises/checker/homes.py` was loosened after `local_disks` had failed: a removed file had come back at home, from a parted sibling's duplicate.
The check then ignored every extra name at home in a job that may part its ranks. [The design](files-go-home.md) says that no such file returns, so that fits the check to a fault.
That excuse was narrowed later; see below.

## The changes after c66fe7a9

A second AI model, which also wrote none of them, read the differences from c66fe7a9 to 206dde0a, except `tests/durations`. It ran nothing.
`test_files_beside_others.py` was compared with its first version, 99131d21.

### As strict as before, or stricter

| Tests | Change | Verdict |
|---|---|---|
| `test_like_launchers.py` | `--independent-ranks` where it parts ranks | Allowed |
| `test_refusals.py`, a different program | `--same-everywhere` for the program's directory, which would otherwise travel | Same assertions. `test_local_directories.py` has a program that travels |
| `test_state.py`, somebody else's file | A refusal became a move | Stricter: the file is checked while the rank is there, and at the end |
| `test_mpi_corners.py` | The list of exported names follows the library | Still an exact comparison |
| `test_release_check.py` | `tsan` counts as part of `make test` | Right: `sanitize` depends on it |
| `test_files_beside_others.py` | Eight expected failures pass. Two no longer wait for links, which are deleted | Same expectations. The test of the database passes by a 125, as it always allowed. That of two jobs reads its one file by `cat` |
| `test_files_go_home.py`, changed at home too | Both ages demand 125 | Stricter |
| The same, first node gone | `ferry recover --gone` precedes the comparison | Same comparison. A new test checks a real name before any `recover` |
| `test_local_store.py`, stop file | It makes the directory, in place of waiting for a link | Same question, and the spare must have got no name |
| `PartedCopies...`, `verdict_test.cpp`, the unit tests' shards | Renamed fields; four shards | No expectation is lost |
| `synced-file-not-durable` | The store's records are not read | The case was wrong. It still demands exactly "day 5" |
| `ids-of-huge-listing`, `two-containers-own-trees` | A refusal must be early and name the cure; the second left `open-bugs` | Stricter |
| `test_rdma_links.py` | Records are on the nodes' disks, and progress is read from the output | Same assertions, but another workload: the records now travel |
| `tests/promises`, forgeries | The short form fails for an untried one. `orderly` waits for step 65 and sends signals; `sparse` lingers | Stricter. These add to the workload |
| `tests/promises`, P8 | `ledgers` and `rivals` get the allowance for a lock | A limit rose after failures, but rightly: both hold locks, and the allowance is unchanged |
| `tests/promises`, P104 | A copy beside a file is excused only if a sibling has moved | Stricter |

### Weaker, because the product now promises less or the fault is a limit

| Tests | What they now accept |
|---|---|
| `test_an_edit_on_the_present_node_reaches_the_ranks` | It was an expected failure, and is replaced. An edit at the real path does not reach the ranks; one in the store does |
| `ARootThatWasEmptiedGetsAllBack` | Its successor finds `early` in `removed.ID`, and not under its name, with status 0. An empty file and staged input do not come back |
| `LeavesWhatOnlyTheNodeHasChanged` | Its job now starts after its files were made. The successor above has the old case |
| P104, a squatter's empty file | It may come back to a first node. The excuse is not confined to one that was wiped |

### Not passed

| Tests | What remains |
|---|---|
| P104, `closed_files.N/draft.N` | A renamed draft may come back from a parted sibling. The check excuses that name, which still fits it to a fault. `list.md` says so, and a strict expected failure holds the fault |
| The forgery `removal_not_applied` | It skips jobs that may part their ranks. That came with the wide excuse in 0340856d, and has outlived it |
| `listing-exceeds-memory-limit` | The case is unchanged and fails: the drain is refused. It was not in `open-bugs` at 73ba6eef, and now is. `many-files-near-memory-limit` only shows that the job survives |

## Two later changes

| Test | Change | Reason |
|---|---|---|
| `start_own_nodes` in `tests/reproducers/lib.sh` | An agent's 10 s begin when its node has been set up. The case's 120 s stay | Staging 270,000 files took most of those 10 s, and on a full machine all of them |
| `test_a_file_that_travels_from_a_private_directory_stays_private` | Another user finds no such file at the real path, where it was denied the link. The look into the store stays | The links are gone |

A second reader passed both. The first does lengthen a wait, but only that for the case's own staging: the agent has its 10 s and the case its 120 s, as before.
The second no longer waits, and still proves that the other user reads nothing by either path.

## With transfers, shared windows, rolls and patched nodes

A reader who wrote none of it read the whole difference of the 68 files in `tests/` and `spec/` that changed or went between feda7731 and 380f16a0.
No seed, time limit or count of runs changed. Files that only gained tests, or followed a renamed type, are left out.

### Lost, and restored

| Test | What was lost | Restored by |
|---|---|---|
| `ASourceThatCannotLearnTheResult...SaysSo` | It asked the machine's state in place of its report, so no unit test read `in_doubt` from a source | `Transfer.ASourceThatCannotLearnTheResultReportsEachRankInDoubt` |
| `MoveSource.PassesOnARefusal` | That a refused rank was never frozen. The agent now takes that time | P24 demands `freeze_seconds` of 0 for every refusal in a real job, with a forgery |
| The forgery `removal_not_applied`, not passed above | It skipped jobs that may part their ranks | It no longer does |

### Passed

| Test | Change | Verdict |
|---|---|---|
| `group.pml`, `group_commit_test.cpp`, `move_group_test.cpp` | Deleted with their subjects | `transfer.pml` and `transfer_test.cpp` have the joint commit and the failure of one rank. `simulate transfers` has the order of stops and reads |
| `test_ranks_of_a_drain_freeze_together` | 6 ranks on 3 nodes, in place of 2 on 2 | Another workload, of need: only two transfers can be held apart. Same holds, and it asserts that there are two |
| `aborted-commit-restores-copy` | A later hold point, and a killed process in place of a replaced file | Another fault, in the same state and with the same checks. The groups' fault matrix has a lost file. The kill stays within the case's own pid namespace |
| `test_continuous_drains.py` | A disk is wiped with its agent paused, and not after the job's end | The test was wrong. The wipes that it loses, within the return, have tests with hold points |
| `test_a_different_program_at_the_destination` | A refusal became a move | Stricter: it compares the program's bytes on both nodes |
| `test_a_rank_inside_nftw_...` | The same body with `fts`, and a new test for `nftw` | As strict |
| `test_every_mpi.py`, `test_mpi_corners.py` | The old expectations need `--independent-ranks` | They stay, and the default has its own |
| `witness_test.cpp` | One vote for each rank became a bound by the oldest open transfer | The same 100 lost closes, and more late invitations |
| `dialer_test.cpp`, two tests | A connected call asks the root, and no holders | The same instants and the same recovery |
| `task_test.cpp`, `fence_test.cpp` | Transfers and groups in place of single moves | The same scenarios and seeds |
| The simulator's moves | They run the transfer's machines | The same steps can fail, and two checks are new. A seed draws other dice now, so it is another run |
| `simulate transfers`, "a group is parted" | A rank that is still frozen counts for neither side | Right, since ranks now start one by one. The end still demands all |
| `plant_bugs.py` | Four bugs went with their sources | Their successors are planted in the transfer and its model |
| P104, `test_files_beside_others.py`, `test_demo.py`, `local_copy.h` | An excuse and an expected failure are gone; assertions are added | Stricter |
| `nine_days/run`, `registers.c` | A roll before round 3; a thread with AMX tiles | These add to the workload |
| `openmp_hostile.c`, a later change | Its `system()` and `MPI_Finalize` exclude each other | The test was wrong: it raced with the library's change of the environment. Until the rank ends, it starts children as often, and must get the same status |
| `refusal_test.cpp`, a later change | The case of inotify is gone, and three with epoll use state that is still refused | Same assertions. What now moves has its tests in `runtime_objects_test.cpp` |
| `harness/slurm.py`, `hosts_test.cpp`, `key_request_test.cpp`, `system_disks.bash`, later changes | Hooks, a namespace's name, and a shared mount | No check changed |
| `open-bugs` | Two cases left it, unedited. Four new cases are in it | No case that passed is now excused |

### Not settled

| Test | What remains |
|---|---|
| `test_slurm_reboots.py`, a new test | Its draft failed, since an open file was "different at the destination", and its program was changed from `chatter` to `traffic`. That node had a new boot id and its source's very disk, as no real node has, so the harness is the likely cause. The reader did not reproduce it. `rolls` in `tests/promises` moves open files to rebooted nodes with their own disks, but not under Slurm |

## With collectives, relays, exact tracking and the snapshot's buffer

The reader wrote none of these changes, and read every line of `git diff bf30191f --diff-filter=MD -- tests`. No limit, timing or seed was loosened. Files that only gained tests are not listed.

### Weaker, because the product now promises less

| Test | What it no longer holds |
|---|---|
| `tree-walks`, `static-helper-on-own-disk`, `static-interpreter`, `test_generated_files.py` | That these jobs move with no option. They now give `--accept listing-order`, although none depends on that order after a move. Their assertions are the same |
| `drain-here-is-not-kept` | That a job starts after root's `drain --here`. It now demands the refusal, and the old move after `undrain --here` |

### As strict as before

| Test | Change | Verdict |
|---|---|---|
| `Planner.StartsNoTwinWithoutMemoryForTheSnapshot` | Replaced, as a snapshot needs no room | Two tests: no twin without room for the log, and no more than is free at the old 1,430 MiB |
| The fixture of `planner_test.cpp` | A pace, and a count of CPUs | Spare CPUs now follow from the count of ranks, and the old tests still have them |
| `link_test.cpp` | A ring has 60 lines, and starts at offset 0 | The forged seals still fill the ring, and the bad record is still the first. Its inboxes have no blocks, so it tests the ring alone |
| `move_streams_test.cpp` | `lane_width_max` became 8 | That is its old value |
| `plant-bugs`, `plant_bugs.py` | Two patterns follow their sources | The same bugs |
| The simulator | Joined greetings, of which a tenth fail; slow nodes, but not in storms; two new checks | Stricter. A seed draws other dice now, so it is another run |
| `listing-order-of-static-program`, `root-stores-to-system-tmpfs` | Out of `open-bugs` | Same jobs and rules. The first passes by a refusal, which its rule allowed |
| `test_mpi_corners.py` | Four more exported names | The list is still exact |
| `system_disks.bash`, `openmp_stepper.c`, `test_replay.py`, `local_copy.h`, `runtime_objects_test.cpp` | Optional arguments | The old cases make the same calls |
| `kernel_features.h`, `moving.h`, `precopy_test.cpp`, `small_job.h`, `outgoing_call_test.cpp` | Moved helpers and new signatures | No check changed |
| P30, P14 and P13 in the audit's checker | `undrain --here` counts as an undrain | No older scenario gives that command. The reader made this change |

### New tests that were changed after they had failed

| Test of `manners.c` | Change | Verdict |
|---|---|---|
| `errors` | The library's own error class, in place of `MPI_ERR_TRUNCATE` | That is what the manual promises. Under Intel MPI it therefore demands no error |
| `taken-over` | Two to three times the warm calls. On two nodes, `MPI_Reduce` and reduce-scatter may stay with the library | Weaker than its draft, and within the manual. It holds speed, not results |
| `files` | One thread does MPI-IO, not two | Weaker than its draft. Its author saw two hang under MPICH's and Intel's own `mpiexec`; the reader did not repeat that |

### Changed after a full run had failed

| Test | Change | Verdict |
|---|---|---|
| `test_an_agent_that_can_start_no_thread_keeps_its_ranks` | Changed, and restored once the copy was fixed | It is as before |
| `Cluster.resume`, for `test_a_host_that_is_back_within_the_timeout_costs_only_time` | A paused host's ranks go on before its agent | Passed, although it changes a fault's order. A host wakes whole, and the harness searched `/proc` between the agent and the ranks. What the old order showed remains: if rank 0 alone is stopped in mid-line for a second, other ranks' lines come inside its line. The reader did not reproduce the failure |
| `open-bugs` | One new case | No case that passed is now excused |
| `test_a_twin_gets_every_result`, a new test | Rank 0 sleeps 2 ms before each collective, after a twin's log had overflowed | Passed, although the workload is lighter. The test was wrong: the manual promises twins only while messages and logs take under half of the link. Its cases and assertions stay. A twin of unpaced collectives is no longer tried |
| `inbox_test.cpp`, a new test | Each end maps the inbox itself | The same assertions. ThreadSanitizer no longer sees the blocks as shared |
| `oddities` in `manners.c`, a new test | The rank with a count of 0 is the last | Its author saw MPICH itself abort otherwise. The first rank is not tried |

## Four later changes

| Test | Change | Why |
|---|---|---|
| `test_a_disk_that_fails_at_the_destination_costs_only_the_move[fail_writes]` | A new file appears before the last pass | The drain once succeeded. The fault fails only new blocks, and the first pass was on the disk already. That cause is inferred, not reproduced |
| `DenseMemory.GetsHugePages...` | The huge page is now checked on one block, without a whole move | Which blocks of a move get one depends on measured times. No test now checks that a whole move uses the area |
| `InboxTest` | Each end maps the inbox itself | ThreadSanitizer saw the shared blocks, but not the seals in the rings' two mappings |
| `test_fault[...-lookup]` | The job leaves collectives to the library, and its 3 s of rest begin after the 128th | The case needs ranks 0 and 2 to have been silent. ferry's search for ranks on one node is an allgather, and once came just before the move, so rank 2 greeted rank 0 and nothing was looked up |

A second reader found the first as strict as before. The second and third are weaker, as their rows say. The fourth is as strict on lookups, but those faults no longer meet ferry's own collectives.

## Fourteen more changes

These are the verdicts of an independent tester (a model), who wrote none of the changes. The last column is not that tester's, and nobody has reviewed what it describes.

| Change | Was the old test wrong? | Is the new one as strict? | Reasons | Since then |
|---|---|---|---|---|
| 5351dfe4 | Yes | Yes | The kernel does not fail the munmap of whole mappings, and glibc aborts if it does. Only a length of 8 MiB + 4096 is spared. By reading only; that this was the failed run's call is inferred, as the journal says. Under another `ulimit -s` the flake returns. | |
| c59538ed | Yes, in its set-up | Yes | It moved job b onto a machine that a drain had cleared for power-off, which docs/05-draining.md now forbids. One `undrain` is added, also in the control. The move and the last check are the same. | |
| 81dce352, plant-bugs | Yes, stale patterns | Yes | The same two bugs are planted in the changed lines. | |
| 81dce352, roll 939 | **No** | **No** | The seed showed a true regression, so it could be left out only as a documented expected failure. 99e3ce9c has fixed the code and restored `rolls 0 1000`. The tester ran seed 939: it passes. Nothing is left to do. | |
| `--stay-on`: test_the_hung_file_system_of_another_job_costs_nothing | Yes | Yes | The tester ran it both ways. Without the option the ranks move, and the drain exits 1 only because another job is on host0, as documented. Fault, timing and checks are the same. The search for other jobs beside a hung mount may no longer be exercised; expecting exit 1 and "must stay on" would cover it. | |
| `--stay-on`: test_two_jobs_from_a_node_that_is_gone_each_leave_their_own_output | Yes | Yes | Also run both ways, with the same result. The inlined launch equals drain(site), and the second drain, before the power-off, has no `--stay-on`. | |
| Deleted: test_no_rank_can_use_the_path_of_anothers_tmpdir | Yes | No equal is possible | It demanded the bug: ranks of one node that cannot share a TMPDIR. The opposite test in test_node_leaders.py has lost its open_bug mark. | |
| Deleted: test_what_a_rank_leaves_in_its_own_tmpdir_is_kept_and_replaces_nothing | Obsolete | Yes, for what remains | The merge and `ferry-left-*` are gone from the code. The mktemp test checks, in both modes, that the file survives under its own path. | |
| Moved (99a01d44): test_an_agent_that_restarts_removes_only_the_scratch_directories_that_nobody_uses | Obsolete | Not by itself; yes with ff77d646 | The new form has only --native ranks and no power loss in a move. ff77d646 brings that back as test_an_agent_that_rejoins_removes_the_temporary_files_that_had_half_arrived. | |
| stopped_calls.c (a8e6139a) | Yes, too strict | **Looser by 176 bytes, with reason** | The ABI protects only the red zone, and a collector must find the pointers on the stack. 304 = 2 x (128 + 24), and the register checks stay. But neither form checks the 128 bytes of the red zone, and ferry now writes just below them. Add that check. | Every call checks the red zone. |
| 088e368e | One of three rows | **No** | The row with status 0 tested the withdrawn rule. The two rows with 125 were right, and went too, with the check that both versions are kept and named. Restore the test with 125 in all three rows. returns/restart-staged-again covers only a part. | Restored, with 125 in all three rows. |
| 00923b17 | Racy at most; no failure is given | **Not quite** | The kill has moved from the middle of a pre-copy to destination.commit, which is a change of timing and workload, and the check that the other user's file is mounted in the store is gone. The tester added that check in a copy: it holds at the new point, for root and nobody. Put it back, and keep a pre-copy variant. The getdents buffer (4096 to 999) and the final kill are harmless. | The check of the mount is back at the commit. A second row kills the agent in the old pre-copy, once the files have arrived. It does not wait for the mount, since that wait now ran out of its 180 s. |
| da47247b | Yes | Stricter on files, **looser on the verdict** | Exit 0 is right once all ranks have ended, and restart files are now checked for complete runs with crashes. But the early return also drops, for status 125, P39's check of lateness. Keep that. With status 0 the files are judged only after `ferry recover`, and only restart and grid, so a 0 that comes before the files are durable passes. | Lateness is checked again. After status 0, all files of a moved group are judged before `ferry recover`. |
| 492dea9a | **No** | **No, for CI** | The body is the same, but it was moved for its length to `make applications`, which `.ci/run` does not run. It uses a stand-in and needs no Apptainer. Move it back. | Moved back. It takes about 12 s. |

## The stranger's search for files

`strangers` with seed 910000 broke P100: another user could read `/tmp/scratch.2.0` and its like. The load makes these itself, with mode 644, in `$TMPDIR` or else `/tmp`.
They were hidden only while ferry gave each rank a private `TMPDIR`, and under `mpirun` anybody can read them. So the check was outdated.
It now passes over exactly those paths. A copy that can be read anywhere else, as in a store, still breaks the promise.

## With waves, bundles and the manual's chapters

A second reader (a model), who wrote none of these changes, read them between f9f9bd49 and 50f6d604. A row says so if the reader ran anything.

### Lost, and restored

| Test | What was lost | Now |
|---|---|---|
| The simulator's check that a group is not parted | It passes over ranks behind a gate. Its successor asked only that they are all at the source or all away when the gate opens, so a group could end on two other nodes | It also demands one node. A planted bug that lets the remaining ranks choose any node fails that at seed 2509; the older check first saw it at seed 3564. The 12,000 seeds of `make test` pass |
| `test_a_node_does_not_come_again_on_which_the_user_has_other_work` | When it gained three cases, it stopped asking that the script's job ends as `COMPLETED 0:0` | Three cases ask it again. In the fourth, Slurm forgets the job after 2 s |

### Passed

| Test | Change | Verdict |
|---|---|---|
| The simulator's direct moves | None begins for a rank behind a gate | Right: the agent has no such moves. The simulator's orders still meet those ranks, and the real task must refuse them |
| The random detours | New actions and offered messages, so each seed is another run. The order is now that of the announcements | As strict: MPI matches by that order, the contents are still compared, and each message must land once. The reader ran the old test with its 2,000 seeds on the new code, and it passed |
| The random collectives | A new kind of call, so each seed is another run | The same checks. The reader ran the old two tests with their seeds on the new code, and they passed |
| `Waves.AreForecastToWin...` | The bound for a large copy rose from 0.2 to 0.4 | It followed the forecast's constants, which now are measured ones: the value rose from 0.15 to 0.33. Waves are chosen below 0.75, and the three bounds from below are unchanged |
| `Drain.RisksPeaksOnlyBeforeADeadline...` | The deadline rose from 30 to 90 s | The test was wrong. It ran for 60 s, and a drain whose deadline has passed gives up when all nodes refuse, as in 0.3.0. It is stricter now, since it demands that the risk is taken |
| Two places in `plant_bugs.py` | They follow their sources | The same bugs. The reader planted both, and the simulator caught them at seeds 93 and 7 |
| `test_the_readme_leads_to_every_page` | The contents must lead to every page | It covers more pages. The README itself need no longer name each |
| `test_the_tutorials_commands_succeed` | Replaced by `test_chapters.py` | Its three assertions are in the tests of chapters 1 and 10 |
| `test_a_changed_file_outside_the_roots_is_refused` | Only a file that cannot be read is refused | The same refusal. A readable one now travels |
| `test_a_store_through_a_mapping_outside_the_roots_is_refused` | The refusal became a move | Stricter: it checks the contents after the move, and contents, owner and mode at home |
| `test_a_dry_run_finds_that_the_destination_has_no_home_directory` | Split in two | The same refusal, where the parent directory cannot be listed. The old set-up now moves, and its files are checked |
| `test_a_machine_with_one_node_warns` | Renamed. The move is refused until `--accept numa-nodes` | Stricter: the old assertions follow the refusal |
| `test_a_fault_during_mpi_init_that_heals_in_time_costs_only_time` | It strikes only after every node has reported | The test was wrong: it waited for a state that such a node never has, and so never healed the fault. Limits and assertions are the same |
| The judge of `returns/generated` (a7c2bf3f) | An old version need not remain if each of its names was removed or overwritten by one side | The judge was wrong. The reader ran seeds 4080 and 4085 and followed their steps: in each, the rank removes one name and the script gives up the other. A version that keeps any name must still remain |
| `test_an_unfit_container_runs_as_written_and_is_named[option]` (7cc6f961) | The refusal names the open image, and not the namespace | The same refusal, and the launcher must still name `--uts`. The other case still asks for the namespace |
| `returns/database-beside-roots-job` | The rank reads the service's file only when it is back on its first node | The old test demanded a wrong answer: the spare's file, with status 0. The new one keeps the workload, looks into the store to see that the directory has stayed, and adds a move. `returns/moved-root-reads-spares-service` has the old read, and demands the right file or 125. Judged by another reader (a model), who ran both |
| `test_a_node_that_comes_again_between_runs_shows_no_old_files[True]` | No longer expected to fail | Stricter: it also has a changed file, an untouched one and a directory. Judged by that other reader |

### Weaker

| Test | What it no longer holds |
|---|---|
| `state/alarm-goes-to-worker` | An alarm that comes before every worker has run again after a freeze. The old test was right, and ferry has that fault. It is a known issue, which the open case `state/quick-alarm-goes-to-worker` now shows |

### The audit's own checks, and four more

Another reader (a model), who wrote none of these, judged all but the last by reading. A second reader (a model) judged the last, and ran it.

| Test | Change | Verdict |
|---|---|---|
| P23 | A rank may leave twice, or move untold, on a way back after a wave | Only moves that a way back has undone are passed over. That the order's JSON omits the way back is ferry's fault, and the check no longer shows it |
| P101 | A rank may be ahead of its group during waves, and epochs are not compared after a way back | Needed, since waves part a group. Each parting must end (P141), and the group must still end on one node |
| P39 | The lines about files of which both versions are kept do not count as the job's last words | As strict. They had pushed the reason out of the text that is searched |
| P142 | A synced file may come home beside its name, if ferry says so | Weaker than the promise, and such files are counted. It is a known issue |
| `WaitsForOtherNodesOnlyAsLongAsItHasWorked` | The root now answers | The same bound. A root that stays silent has a test of its own |
| `test_with_no_kill_only_the_node_of_the_script_must_stay_on` | The first answer of `sacct` is empty | Stricter |
| `ClosedGate.LetsAPathWithDotsPassWhileAnotherFileIsRenamed` | New | It also passed without the repeated lookup, so that fix has no test that fails without it |
| `mpi/strided-receives-copy-all` (ba192d71) | Four messages are under way at once, and not 64. All 64 requests still last until the end, and the limit is the same | The old test was wrong by the manual, which lets each receive hold its message until the program next polls. With a receiver that sleeps, the old one took 256 MiB more, and the new one takes 16 or 17. The new one is as strict about the original fault: with that `madvise` made to do nothing, it failed 3 of 3 runs with 256 MiB more, and unchanged it passed 3 of 3. But it is narrower. It no longer holds that a receiver which waits in `MPI_Waitall` stays under the limit while 64 messages arrive, so it would miss a ferry that lands all it can before it unpacks any. Judged by a second reader (a model), who did not repeat the runs under load |
