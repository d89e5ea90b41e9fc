# How the wrong answers of 0.3.0 ended

Release 0.3.0 listed 44 ways in which a job could get a wrong answer or lose a result, apart from [those of local files](lost-files.md). Some needed only plain use: under Slurm's default settings, no rank got Slurm's signals.
It also listed 46 ways in which a healthy job could end or hang.

Each entry was to end in one of three ways: fixed, with a test; refused by name before the commit; or as a [limit](../docs/limits.md), with a proof that a second reader has checked. Every second reader was a model.
Not all did. What is open is among the [known issues](../README.md#known-issues).

| End | Meaning | Wrong answers (W) | Ended jobs (J) |
|---|---|---|---|
| Fixed | The fault is gone | 18 | 20 |
| Fixed by naming it | Nothing is lost or hangs in silence any more, but the status is not 0 and the user must act | 0 | 1 |
| Refused | ferry declines by name, before the commit or the launch | 0 | 2 |
| Limit | The fault stays, and the journal says why | 8 | 5 |
| Partly, the rest a limit | A part is fixed or refused, and all the rest is a limit | 18 | 2 |
| Partly open | A part has ended, and a part has none of the three ends | 0 | 7 |
| Open | No part has ended | 0 | 9 |
| All | | 44 | 46 |

J42 concerns a release that is no longer served, and counts as open.

## The rows

The numbers are those of the list of known issues at 14f9e0fc, sorted by cause. W1 was found while that list was sorted. A name with a slash is a case in [tests/reproducers](../tests/reproducers/README.md). The test of a limit asserts the stated behaviour.

| Row | What it was | End | Test | Journal | Limit checked by a second reader |
|---|---|---|---|---|---|
| W1 | Under Slurm's `proctrack/cgroup` or `pgid`, no rank got Slurm's signals | **Fixed.** | `control/warning-signal-under-cgroup`, `control/warning-signal-under-pgid`, `control/sigterm-under-cgroup` | [step-signals](step-signals.md) | |
| W2 | Slurm's signal came twice across a move | **Partly, the rest a limit.** Fixed where Slurm signals only the agents. Where it signals the rank on both nodes, the repeat is a limit | `control/warning-signal-late-at-destination`, `control/warning-signal-late-at-destination-under-linuxproc` | [step-signals](step-signals.md) | Yes |
| W3 | Slurm's signal was lost after two moves, or once the source had gone | **Fixed.** | `control/warning-signal-after-two-moves`, `control/warning-signal-late-at-source` | [step-signals](step-signals.md) | |
| W4 | Signals that somebody sent to two agents reached a rank | **Fixed.** | `control/signal-to-agents-reaches-handler` | [signal-to-agents-kills-moved-rank](bugs/signal-to-agents-kills-moved-rank.md) | |
| W5 | Ranks in a second allocation got a signal twice | **Partly, the rest a limit.** The listed case is fixed. A signal that only silent agents have had still counts twice, which is a limit | `control/woken-spare-repeats-signal` | [step-signals](step-signals.md) | Yes |
| W6 | Ranks in a second allocation missed a signal | **Partly, the rest a limit.** The listed case is fixed. Where Slurm signals every process, a miss after two faults is a limit | `control/last-relay-hides-signal` | [step-signals](step-signals.md) | Yes |
| W7 | After an attach in a cut, signals were missed or came in another order | **Partly, the rest a limit.** The miss is fixed. The order of two launchers' signals is a limit | `control/queued-signal-of-earlier-launcher` | [attach-in-cut-loses-signals](bugs/attach-in-cut-loses-signals.md) | Yes. One order would need each side to hold its signals until the cut ends, and a warning would then come too late |
| W8 | A rank's background command was killed after 5 s, with status 0 | **Partly, the rest a limit.** It outlasts the job where its launcher would let it. After a move to another machine it is killed and named, with status 125, since an attempt lost its file | `launchers/background-command-finishes`, `process/daemon-outlasts-job`, `control/daemon-under-slurm`, `process/daemon-of-moved-rank` | [launchers-rules](launchers-rules.md) | Yes |
| W9 | A killed rank's printed lines were lost | **Fixed.** Output is a terminal where the launcher gives one | `launchers/killed-rank-keeps-its-lines` | [launchers-rules](launchers-rules.md) | |
| W10 | `ferry srun -t` cut a checkpoint short | **Fixed.** | `launchers/checkpoint-at-time-limit` | [launchers-rules](launchers-rules.md) | |
| W11 | Under MPICH, `MPI_Abort` ran no `atexit` handler | **Fixed.** The handlers have 2.5 s | `mpi/abort-runs-exit-handlers` | [abort-drops-open-files](bugs/abort-drops-open-files.md) | |
| W12 | `ferry srun -w` ordered nodes otherwise than `srun` | **Fixed.** | `launchers/order-of-node-list` | [small-differences-from-launchers](bugs/small-differences-from-launchers.md) | |
| W13 | `-env`, `-x`, `--wdir` and a repeated `-n` were read otherwise than by the launcher | **Fixed.** | `launchers/options-beside-file-of-parts` | [launchers-rules](launchers-rules.md) | |
| W14 | Ranks lacked the variables that only their node's login sets | **Fixed.** One that the launcher has too keeps the launcher's value, where `mpirun` gives the login's | `launchers/variables-of-the-login` | [ranks-lack-variables-of-node](bugs/ranks-lack-variables-of-node.md) | |
| W15 | Ranks lacked six of their launcher's variables | **Fixed.** | `launchers/variables-of-the-launcher` | [small-differences-from-launchers](bugs/small-differences-from-launchers.md) | |
| W16 | Open MPI's variables applied under Hydra's rules | **Fixed.** | `launchers/open-mpis-variables-under-hydra` | [open-mpis-variable-changes-hydras-rules](bugs/open-mpis-variable-changes-hydras-rules.md) | |
| W17 | A host that was named by an alias lost the script's resource limits | **Fixed.** | `launchers/own-host-by-address` | [own-host-by-short-name](bugs/own-host-by-short-name.md) | |
| W18 | An ordinary user's static programs miss the user's other groups | **Partly, the rest a limit.** Fixed for static Go programs without cgo. For a program with a C library an attempt failed | `process/static-go-program`, `process/static-go-program-moves`, `process/groups-of-static-program` | [call-filter](call-filter.md) | Yes, but for a second Go program under the first's filter |
| W19 | `ps -p` took a neighbouring rank's pid lock for stale | **Fixed.** | `test_ps_finds_a_neighbour` | [pids-of-neighbours](pids-of-neighbours.md) | |
| W20 | Static and set-ID programs take a neighbour's pid lock for stale | **Partly, the rest a limit.** Fixed for root's set-group-ID programs, static programs with glibc or musl, and Go programs without C code. Other such programs, and a set-user-ID program that root starts, are a limit. Beside another rank it is not inherent: a trial ended it, and broke moves | `process/pid-lock-of-static-program`, `process/pid-lock-of-static-pie`, `process/pid-lock-of-musl-program`, `process/pid-lock-of-dynamic-go-program` | [pids-of-neighbours](pids-of-neighbours.md), [one-pid-namespace](one-pid-namespace.md) | Yes. Beside a rank the reader accepts the failed trial, and no proof that it cannot be done |
| W21 | After a move, hand-written system calls and io_uring see a file server's old names | **Limit.** An attempt failed | None | [call-filter](call-filter.md) | Yes |
| W22 | After a move, such calls and static programs see a file server's old pages | **Partly, the rest a limit.** Fixed for static and Go programs. Hand-written calls, io_uring, another user's writer and mapped pages are a limit | `process/old-pages-of-static-program` | [call-filter](call-filter.md) | Yes |
| W23 | A `getdents` that ferry has missed lists in another order after a move | **Partly, the rest a limit.** Refused (`listing-order`) for a library of Go's. Hand-written calls are a limit | `process/listing-order-of-ended-go-library` | [call-filter](call-filter.md) | Yes |
| W24 | A static program that first runs after a move lists in another order | **Limit.** An attempt failed | `process/listing-order-of-later-static-program` | [call-filter](call-filter.md) | Yes |
| W25 | Code that passes no wrapper sees other inode numbers after a move | **Partly, the rest a limit.** Fixed for `syscall()`, and refused (`file-attributes`) for a running static or Go program. Hand-written calls and a later static program are a limit | `limits/ids-by-raw-call`, `limits/ids-of-running-static-program`, `limits/ids-of-later-static-program` | [call-filter](call-filter.md) | Yes |
| W26 | `scanf` reads a new start time from `/proc` after a move | **Limit.** | `limits/start-time-by-scanf` | [call-filter](call-filter.md) | Yes |
| W27 | A tool that lacked only the `PMIX_*` variables joined the job | **Fixed.** Where `mpirun` fails for a part of the variables, the job is stopped by name | `mpi/tool-lacks-only-pmix`, `mpi/ranks-lack-only-pmix-rank` | [who-is-the-rank](who-is-the-rank.md) | |
| W28 | The calls of a stub of MPI reached the true MPI | **Fixed.** | `mpi/stub-without-init` | [who-is-the-rank](who-is-the-rank.md) | |
| W29 | Nodes that were cut off called a finished job failed | **Fixed.** | `control/cut-off-nodes-fail-finished-job`, `control/cut-off-nodes-save-false-failure` | [proof-not-signs](proof-not-signs.md) | |
| W30 | A stop that only spares had heard was dropped | **Partly, the rest a limit.** The launcher's host and each spare that has heard it keep the order. Its loss with all of them, or after a day, is a limit | `control/stop-confirmed-by-spare-alone`, `control/stop-outlasts-launchers-host` | [proof-not-signs](proof-not-signs.md) | Yes. The bound of a day is a choice |
| W31 | A repeated roll skipped a machine that had replaced a node | **Fixed.** | `operator/roll-skips-later-successor` | [roll-skips-later-successor](bugs/roll-skips-later-successor.md) | |
| W32 | A stopped `recvmsg` lost a descriptor | **Partly, the rest a limit.** Fixed for `recvmsg`, and refused for `recvmmsg`. That a running call returns short is a limit | `state/running-recvmsg-loses-descriptor`, `state/stopped-recvmmsg-loses-descriptor` | [stopped-calls](stopped-calls.md) | Yes |
| W33 | A stopped `recvmsg` lost its credentials | **Partly, the rest a limit.** Refused while the thread sleeps in the call. That a running call returns short without them is a limit | `state/stopped-recvmsg-loses-credentials` | [stopped-calls](stopped-calls.md) | Yes |
| W34 | A move changed the order of edge-triggered epoll events | **Partly, the rest a limit.** Fixed for ready files. The place of a file that has ceased to be ready is a limit | `state/order-of-mixed-events` | [order-of-ready-events](bugs/order-of-ready-events.md) | Yes |
| W35 | A move missed a stuck process's mapping of the rank's file | **Partly, the rest a limit.** Refused, also if that process may have got the descriptor over a socket that it still has. One that has closed all its sockets is a limit, after an attempt that barred ordinary drains | `process/stuck-stranger-maps-untouched-page`, `process/stuck-stranger-has-ranks-descriptor` | [stuck-stranger-maps-untouched-page](bugs/stuck-stranger-maps-untouched-page.md) | Yes |
| W36 | After a hand-back, Slurm's own `srun` gave tasks other nodes' files | **Partly, the rest a limit.** Fixed in a shell that has evaluated `ferry slurm-env`. Elsewhere it is a limit | `sites/places-lost-in-plain-srun` | [places](places.md) | Yes |
| W37 | A process outside the job gets a lock that is changing hosts | **Partly, the rest a limit.** Refused (`lock-gap`) if the source shows that process, which may be a rank of another ferry job. An unseen one is a limit | `state/reader-lets-writer-take-lock`, `state/other-job-has-locked-file-open`, `limits/outside-reader-takes-lock` | [lock-gap](lock-gap.md) | Yes |
| W38 | An outsider later writes the rank's file from another client, or keeps a nameless one | **Limit.** It was one before | `limits/nameless-file-of-outsider`, `test_limit_an_outsider_that_first_opens_the_file_after_the_move_writes_from_another_client` | [file-servers](file-servers.md) | Only [earlier](limits-checked.md), with remedies that nobody has tried |
| W39 | A pid lock looks stale across a move | **Limit.** | `test_a_rank_and_a_process_that_it_has_left_take_each_other_for_dead` | [pids-of-neighbours](pids-of-neighbours.md) | Yes |
| W40 | A signal to a moved rank's old pid is dropped as that process ends | **Limit.** | None | [step-signals](step-signals.md) | Yes |
| W41 | Guard pages from a raw system call become plain memory in a move | **Partly, the rest a limit.** Fixed where the kernel shows them to a scan. It is a limit on Linux 6.13 and 6.14 | `MemoryLosses.GuardsOfRawCallsAreFoundWithoutTheKernelsHint`, and the lab's `guards` on Linux 6.16 | [guards-on-older-kernels](bugs/guards-on-older-kernels.md) | A later reader found [an untried fix](bugs/guards-on-older-kernels.md), which needs such a kernel |
| W42 | A message on a freed communicator turns up on a later one | **Limit.** The program is faulty, and `mpirun` does the same | `mpi/late-message-in-later-communicator` | [late-message-in-later-communicator](bugs/late-message-in-later-communicator.md) | Yes |
| W43 | Output is lost if the launcher's disk stays full | **Limit.** The status is 125 | `control/disk-stays-full` | [brief-full-disk](bugs/brief-full-disk.md) | Yes |
| W44 | A replacement node lacked the job's `--constraint` | **Fixed.** | `control/replacement-after-first-allocation` | [second-allocation-lacks-terms](bugs/second-allocation-lacks-terms.md) | |
| J1 | One failed task ended a farm of tasks | **Fixed.** | `mpi/failed-task-ends-farm-under-hydra`, `launchers/failed-task-under-srun` | [failed-task-ends-farm](bugs/failed-task-ends-farm.md) | |
| J2 | A rank's monitor kept the Slurm step alive | **Fixed.** | `control/monitor-keeps-step-alive` | [monitor-keeps-step-alive](bugs/monitor-keeps-step-alive.md) | |
| J3 | The job ended as soon as the reader of its output went | **Fixed.** | `launchers/reader-goes` | [launchers-rules](launchers-rules.md) | |
| J4 | SIGQUIT ended the launcher, where Hydra passes it on | **Fixed.** | `launchers/signals-to-the-launcher` | [launchers-rules](launchers-rules.md) | |
| J5 | A launcher that was started with SIGXCPU ignored passed it on, and ended the ranks | **Fixed.** | `launchers/signals-to-the-launcher` | [launchers-rules](launchers-rules.md) | |
| J6 | Open MPI's parameter for the stack limit took effect too late | **Fixed.** | `mpi/stack-limit-by-parameter` | [stack-limit-by-parameter](bugs/stack-limit-by-parameter.md) | |
| J7 | An ordinary user's rank saw root's files as nobody's | **Fixed.** Code that passes no wrapper is under W18 | `apps/ssh-refuses-sites-settings`, `apps/winbind-distrusts-its-socket`, `apps/owners-of-files` | [roots-files-shown-as-nobodys](bugs/roots-files-shown-as-nobodys.md) | |
| J8 | Set-ID programs gain no rights in an ordinary user's rank | **Partly, the rest a limit.** Fixed under the privileged keeper, until the first move. Without a privilege the kernel forbids it, and after a move it would let the user become root | `privileged/set-id-and-groups`, `apps/set-id-helper-has-no-rights` (still fails) | [privileged-keeper](privileged-keeper.md) | Yes. It holds, since a moved rank has mounts and clocks of the user's choice. The loss at the first move was silent, and the drain now warns |
| J9 | A mutex with priority inheritance hangs in a shared window | **Open.** One pid namespace for a node's ranks ended it, and broke moves | `test_a_rank_waits_for_a_mutex_with_priority_inheritance` (still fails) | [one-pid-namespace](one-pid-namespace.md) | |
| J10 | A static program's children leave the rank's range of pids | **Limit.** The job stops with 125 and names the `sysctl`. The same trial would have ended it | `limits/pids-of-static-program` | [child-pids](child-pids.md#static-programs), [one-pid-namespace](one-pid-namespace.md) | Yes, as a failed attempt: with one namespace, 4 of 4 returns failed. It is not inherent. To book ranges for the whole job, or to catch forks in the filter, is left to try |
| J11 | A serial MPI tool that a rank started failed | **Fixed.** Under Open MPI 5, a tool that lacks only the `OMPI_*` variables is stopped by name. `mpirun` does not run that one alone either | `mpi/serial-tool-of-a-rank-fails` | [who-is-the-rank](who-is-the-rank.md) | |
| J12 | A tool with a stub of MPI stopped the job | **Fixed.** | `mpi/stub-tool-started-by-exec` | [who-is-the-rank](who-is-the-rank.md) | |
| J13 | A tool that asked `dlsym` for MPI stopped the job | **Partly open.** Fixed until the tool's first `dlopen`. After that it finds `MPI_Init`, and a call stops the job by name | `mpi/helper-asks-dlsym-for-mpi` | [who-is-the-rank](who-is-the-rank.md) | |
| J14 | `srun` within a rank failed | **Fixed.** | `sites/srun-within-a-rank` | [srun-within-a-rank](bugs/srun-within-a-rank.md) | |
| J15 | An MPI that is started through its handle, or loaded with `RTLD_DEEPBIND`, cannot run | **Open.** The job stops by name in `MPI_Init`, before any work | `mpi/mpi-by-handle`, `mpi/mpi-behind-deepbind` | [mpi-by-handle](bugs/mpi-by-handle.md) | No. Release 0.3.0 gave the same error, the job cannot run even without a move, and no fix was tried |
| J16 | A firewall's resets looked like an agent's death | **Partly open.** The listed case is fixed. Open for a firewall that also calls the UDP port closed and lets no datagram out | `control/resets-without-any-udp-stop-job`, `control/firewall-mimics-host-without-agent` (still fails) | [proof-not-signs](proof-not-signs.md) | The proof for the rest failed |
| J17 | Nodes that were cut off took a drained node for dead | **Fixed.** | `TreeOutage.NorIfItsRanksHaveGoneToANodeThatWasDrainedWhenTheCutBegan` | [proof-not-signs](proof-not-signs.md) | |
| J18 | A replaced agent and its successor both counted as the node | **Partly open.** Fixed for a node's first agent, with a test that was not run before the fix. Open for two agents that have both rejoined | `TreeOutage.ANodesFirstAgentGivesWayToASuccessorThatHasNeverHeardOfIt` | [proof-not-signs](proof-not-signs.md) | |
| J19 | A roll gave ranks to a node that rebooted late | **Refused.** A roll needs `--reboot` or `--no-reboot` | `operator/reboot-after-the-grace` | [reboot-after-the-grace](bugs/reboot-after-the-grace.md) | |
| J20 | An agent that gets too little CPU counts as silent | **Open.** No fix was built. Beside 400 busy processes on its core an agent stayed in touch, and its drain was slow | None | [starved-agents](starved-agents.md#one-agent-beside-400-busy-processes) | |
| J21 | A launch timed out if Slurm suspended its allocation while the agents started | **Fixed.** | `test_a_suspension_does_not_use_up_the_agents_time_to_start` | [run-begins-in-suspended-allocation](bugs/run-begins-in-suspended-allocation.md) | |
| J22 | A job was killed for memory on a spare that was up to 1/64 smaller | **Fixed.** A spare of the same size may still have 1/64 less free | `memory/joint-peak-on-slightly-smaller-spare` | [booking-memory](booking-memory.md) | |
| J23 | A booking missed a job in another network namespace | **Partly open.** Fixed where a process of that namespace is visible | `memory/peaks-in-two-network-namespaces` | [booking-memory](booking-memory.md) | |
| J24 | A rank's peak missed the huge pages of a brief child | **Partly open.** Fixed for the ranks that move. Open for orphans, and for the ranks that are at the destination | `memory/peak-in-helpers-huge-pages`, `memory/commands-beside-freed-huge-pages` | [booking-memory](booking-memory.md) | |
| J25 | Brief children of different parents counted as the largest of them | **Fixed.** | `memory/peak-of-helpers-with-different-parents` | [booking-memory](booking-memory.md) | A second reader (a model): it holds. Commands in turn added up without end, which is mended |
| J27 | A flood of short messages had no bound | **Fixed.** The node's memory is the bound | `mpi/flood-at-memory-limit`, `mpi/flood-beside-slow-peer`, `mpi/flood-beside-distant-slow-rank`, `mpi/flood-under-open-mpi-5` | [flow-control](flow-control.md#a-bound-at-last) | A second reader (a model) accepts the bound. The holding back made programs with threads, or that poll a file, crawl; the journal has what was mended |
| J26 | Samples missed a long child | **Fixed.** | `memory/peak-of-long-static-helper` | [booking-memory](booking-memory.md) | A second reader (a model): it holds. The price is a needless refusal after a busy static helper, or a shell beside freed huge pages (`memory/busy-helper-without-control-group`) |
| J28 | A busy rank waits for minutes for a message behind a flood | **Open.** An attempt failed (86c7abb7): a rank that takes streams in turn grew by over 750 MiB | `mpi/busy-rank-names-no-sender` (still fails) | [busy-rank-passes-over-slowly](bugs/busy-rank-passes-over-slowly.md) | |
| J29 | A program that overflows its buffer for `MPI_Bsend` hangs | **Open.** The program is faulty. A deadline was tried, and ended correct jobs | `mpi/bsend-overflow-of-one-rank` (still fails) | [bsend-overflow-waits](bugs/bsend-overflow-waits.md) | |
| J30 | A long receive waits for a crowded sender that computes | **Open.** An attempt failed: the sender grew by 307 MiB in place of 43 | None | [receive-needs-busy-sender](bugs/receive-needs-busy-sender.md) | |
| J31 | `mremap` fails during a pre-copy | **Open.** Two fixes failed in small programs | `limits/mremap-of-part-replaced-in-pre-copy` (still fails) | [mremap-of-part-replaced-in-pre-copy](bugs/mremap-of-part-replaced-in-pre-copy.md) | |
| J32 | `mbind` names a NUMA node that the destination lacks | **Partly, the rest a limit.** Refused (`numa-nodes`) for a rank with a policy. One that sets its first policy later is a limit | `test_a_machine_with_one_node_is_refused_unless_accepted_and_then_warns` | [mbind-after-move-to-fewer-nodes](bugs/mbind-after-move-to-fewer-nodes.md) | Yes. A wrapper was not tried |
| J33 | With `--common-cpu`, generated code dies of SIGILL after a move | **Limit.** | `limits/cpuid-in-generated-code` | [common-cpu](common-cpu.md) | Yes |
| J34 | With `--common-cpu`, a library with code for a newer CPU dies of SIGILL after a move | **Limit.** | `limits/library-partly-for-newer-cpu` | [common-cpu](common-cpu.md) | Yes |
| J35 | With `--common-cpu`, a jump table that relocations fill in led into a redirected `CPUID` | **Fixed.** | `limits/cpuid-behind-relocated-table` | [cpuid-behind-jump-table](bugs/cpuid-behind-jump-table.md) | |
| J36 | An abort on a damaged heap hung | **Fixed.** | `mpi/abort-from-damaged-heap` | [abort-from-damaged-heap](bugs/abort-from-damaged-heap.md) | |
| J37 | An exception from an error handler aborted under LLVM's unwinder | **Partly open.** Fixed for its shared library. Open where it is linked in statically, or loaded outside the global scope | `mpi/handler-throws-under-llvms-unwinder` | [handler-throws](bugs/handler-throws.md) | |
| J38 | An RDMA device took the number of a closed standard descriptor | **Fixed.** | `RdmaLink.ADeviceLeavesAClosedStandardDescriptorClosed` | [closed-stdout-becomes-link](bugs/closed-stdout-becomes-link.md) | |
| J39 | A standing agent did not make its removed `TMPDIR` again | **Fixed.** | `returns/old-tmpdir-removed-between-jobs` | [tmpdir-removed-between-jobs](bugs/tmpdir-removed-between-jobs.md) | |
| J40 | A parted group asks for a shared window, and no node takes it whole | **Open.** No further fix was built. The window needs one node, so the job can only wait or stop. It names the remedy, and stops after the node timeout | `test_a_group_that_cannot_be_brought_together_stops_the_job_with_the_reason` expects the stop | [shared-windows](shared-windows.md#a-group-that-is-already-parted) | |
| J41 | `salloc --kill-command` signalled the launcher when Slurm rebooted all nodes | **Refused.** The last node stays in the allocation, and ferry says why | `test_the_last_node_stays_if_salloc_would_signal_the_launcher` | | |
| J42 | `drain --here` missed a launcher of 0.2.0 | **Not fixed: that release is no longer served.** It reaches the jobs of 0.3.0 and later | None | | |
| J43 | An outside reader of a moving lock hung the job | **Fixed by naming it.** At a deadline the job stops with 125, and names the file | `test_a_reader_that_waits_for_another_ranks_lock_stops_the_job_at_the_deadline` | [lock-gap](lock-gap.md) | |
| J44 | The destination or a new process dies within the commit, and the job stops | **Partly open.** Nothing has changed for users. It is a limit, but open for the new process of a lone rank that holds a lock | `test_limit_a_destination_that_dies_within_the_commit_stops_the_job`, `test_the_death_of_a_lock_holders_new_process_costs_only_the_move` (still fails) | [commit-window](bugs/commit-window.md) | Yes |
| J45 | A node that is cut off misses `ferry set` | **Limit.** The command warns of it | `control/timeout-set-during-whole-cut` | [timeout-set-during-cut](bugs/timeout-set-during-cut.md) | Yes |
| J46 | `MPI_Comm_create_from_group` hangs by a race within Open MPI 5 | **Limit.** | None | [late-rank-in-create-from-group](bugs/late-rank-in-create-from-group.md) | Yes, but not against Open MPI's source |
