# Early bugs

Each was found in code that had landed, and was fixed by 0432b01. Later ones have [a file each](bugs/README.md).

| Symptom | Cause | Reproduced by |
|---|---|---|
| A rank was refused by a node that it had left, for a "different file" that was its own | Its copies on two nodes had the same inode, size and time, and replacing one struck both from its list | `test_state.py -k "share_nothing and open_files"` |
| A moved rank lost its timer slack | It was not in the image | `test_state.py -k limits` |
| With its standard streams closed, `ferry run` exited 125 and left its agents running | Its own sockets got the numbers 0 to 2 | `pytest tests/system/test_run.py -k closed_standard` |
| The agent of a job that had ended with no launcher ignored SIGTERM | It waited a day for someone to take the output | `pytest tests/system/test_launch_errors.py -k keeps_output` |
| Draining the root sends a question between it and its successor 256 times, and the answer all the way back | Until the `Redirect` arrives each is the parent of the other, and only the hop limit stopped a question | `simulate replay 22161` and `31986`, at the commit that added the simulator |
| With the two lowest nodes drained at once, the others send 10,000 heartbeats a second until one of the two times out | Each of the two redirected its children to the other, and a child followed at once | `simulate replay 30827`, before the fix |
| Spares that returned from a partition stopped a healthy job | The first host to rejoin their root made it decide on lost ranks, with clocks that had run all through the partition | `protocol_test --gtest_filter=*NodesWithoutRanksNeverStop*` |
| A healthy job got 125 when the source died just after a move | A root that was itself cut off took all other nodes for long gone, and so the death for proof | `FERRY_SEEDS=2743 protocol_test --gtest_filter=TreeInAStorm.*` |
| The launcher said 125 for a healthy job | It attached to a lone spare, which had given up or was about to | The same, seeds 17 and 1425 |
| A spare that rejoined as the job ended stayed for a day | It heard the job's end but not the dismissal, and waited for a launcher | The same, seeds 2588 and 3220 |
| Draining the root took 2 s longer than any other node | Its successor, and children that were sent on twice, never said goodbye | `protocol_test --gtest_filter=*ADrainedRoot*` |
| Ranks that had exited were reported lost when their node and the root died together | Exits reached the root's successors only with the next heartbeat | `protocol_test --gtest_filter=*AnExitIsRemembered*` |
| An empty datagram in a socket pair vanished in a move that followed an aborted one | The kernel shows an empty datagram to only one peek | `image_test --gtest_filter='*EmptyDatagram*'` |
| On a badly overloaded node every move aborted with "did not stop within 5 s" | The limit for a thread stuck on a disk also applied to one that waited for a CPU | `test_refusals.py` beside 3,000 runnable processes |
| Two ranks that dial each other at once could turn each other away again and again | The loser dialed anew at once and outranked the winner's call | `protocol_test --gtest_filter=ChannelDialing.OfTwo*` |
| 256 ranks on 2 cores took 300 ms a step | Timers for sleeps and acknowledgements fired within every step, and made it longer | `pytest tests/system/test_channels.py -k two_cores` |
| An all-to-all of 2,048 ranks, each with each, crawled | Every event and a 2 ms timer went through all channels that waited to dial | `test_channels.py -k all_to_all`, with 2,048 ranks |
| A healthy job is stopped with "its agent died" after a drained node restarts while the new host of its rank is paused | A node that changed parents kept the number of the roll call but forgot that retired children must answer it too, and so answered for a node that had not | `simulate replay 235142`, at commit 485c49c |
| With 17 ranks a node a drain takes 56 directory messages, not 12, and the launch makes needless lookups | Calls that a peer declined because both ends dialled were counted for the whole node, and two of them looked like a stranger on the port | `simulate scale 16384 1000`, before the fix |
| A drained node that restarts stops a healthy job, on the word of late heartbeats | Every root counted its roll calls from 1, so an old answer fitted a new call | `simulate replay 65752`, before the fix |
| `MPI_Intercomm_create` aborted with a double free under MPICH | The provider lacked `fi_av_lookup` | `test_other_mpis.py -k corners` |
| One-sided calls failed under Intel MPI and aborted under Open MPI 5 | The provider had no sends in pieces and no remote memory | The same |
| MPICH crashed now and then on a `MPI_Put` with a large datatype | With remote reads off, MPICH used a pipeline that is faulty | The same, `put_large_struct` |
| Open MPI 5 left the job in the middle of `MPI_Init` | `PMIx_Init` and `PMIx_Finalize` nest | The same |
| Draining a relay of 513 nodes took 1,072 control messages | Its whole subtree was told the new path at once | `simulate scale 2048 513` |
| A write by another node while a lock passed between hosts went unnoticed | Only the first 64 KB of the locked range were compared, and a rank could be frozen inside a short critical section | `image_test --gtest_filter=Locks.*` |
| About 1 in 400 drains that began before `MPI_Init` failed for a "foreign socket" | Open MPI holds one for a moment as it starts, and a refusal was final | `pytest tests/system/test_drain.py -k for_a_moment` |
| A healthy job without a launcher was stopped when a node came back that had been cut off in mid-move | Alone, the node took a rank on its way in, or one in a vote, for its own, judged the others lost, and brought that decision home | `pytest tests/system/test_fault_scenarios.py -k "gone_on and False"` |
| Every command said "no job is running" for up to 10 s, some time after a spare had been cut off | The spare gave the job up and removed its contact file, from a home directory that all nodes share | `test_fault_scenarios.py -k commands_find`, and 7 cases of the matrix |
| A drain failed with "no room" because its own node had been cut off for 12 s | It blamed the destination for the silence, believed a cluster view of its own side, and later saw the slot taken by its own stale booking | `test_fault_scenarios.py -k own_node` |
| A node refused a rank for a whole node timeout, as "still busy with an earlier move" | It had been paused and missed the end of that move, whose source was then switched off | `make matrix`, case `destination.commit-destination-pause` |
| `ferry drain` said that a cut-off node may lose power while a rank was committing there | It believed the last report of that node, which was empty | `test_fault_scenarios.py -k declared_drained` |
| An MPICH job that aborted left a file for each rank in `/dev/shm` | MPICH makes one even for a rank that is alone, and removes it only in `MPI_Finalize` | `test_other_mpis.py -k moved` |
| `ferry attach` said that a healthy job was "not running any more" | The one node that it asked for the job had just been drained, and lost power between two questions | `make soak`, seed 4; `test_fault_scenarios.py -k attach_goes_on` |
| Another user of the destination could make it refuse every rank | The mount point of `TMPDIR` had a known name in `/tmp` | `test_other_users.py -k take_the_name` |
| A file that had travelled out of a private directory could be read by all | Its directories were made anew by the umask | `test_other_users.py -k stays_private` |
| A moved rank went on with a file, or in a directory, that another user had laid out | The destination did not look at owners | `test_other_users.py -k laid_out` |
| Under umask 0 another user could swap a rank's `TMPDIR` | The directory above it followed the umask | `test_other_users.py -k umask` |
| A one-sided call with a huge displacement could land inside the window | The offset overflowed before it was checked | By review; `fuzz_one_sided` checks it |
| A huge number in a contact file was undefined behaviour | JSON numbers were cast without a look at their range | `fuzz_texts`, within seconds |
| Under Open MPI 4, a new communicator received a message that was sent on one already freed | The message had never been received, and Open MPI gives the number out again | `test_mpi_corners.py -k stale_messages` |
| `MPI_Bsend` failed with `MPI_ERR_BUFFER` in a correct program | The last message had been received but not yet acknowledged, and kept its room | `test_mpi_corners.py -k tight_bsend` |
| One-sided calls on a rank's own window took memory without bound | They waited as messages to itself, which no credit limits, until the epoch ended | `test_mpi_corners.py -k own_window` |
| On a real cluster a quarter of the spares refused every rank | They ran a newer kernel, and a move needed the same vDSO | `bench/scale/run sizes` on nodes with Linux 6.18 and 7.3; `vdso_test.cpp` |
| After a slow launch on 512 nodes the root held 751 descriptors and 36 MB | It had asked every node for the missing ranks, and kept each connection for 20 s | `make scale` on a busy machine; `mesh_test.cpp` |
| With 2,048 ranks a long copy cost a second more than it took | The waiting job closed all its links as idle after 10 s, and then dialled them all again | `bench/scale/run campaign` where a copy takes over 10 s |
| After a move with pre-copy, the program's `mremap` failed with EFAULT | A mapping had grown towards a neighbour during pre-copy, and at the destination its new part joined the neighbour | `test_state.py -k mapping_seams` |
| After `ferry attach` rank 0 read input with a hole, a repeat or a false end, and the job exited 0 | A new launcher went on with whatever standard input it had | `test_attach.py -k "reads_on or pipe_goes or hole"` |
| A launcher killed while its reader was slow left a torn line, and up to 64 KiB came twice | It waited in the middle of a write that it had not acknowledged | `test_attach.py -k repeats_nothing` |
| Without a shared file system, a file that a rank had closed stayed on the drained node, in silence | Only open files were known | `test_local_files.py`; `test_state.py -k closed_files` |
| Behind `env -i` each rank ran as a job of its own, with status 0 | The wrapper removed the preload, and so all that could notice | `test_launch_errors.py -k empties` |
| A thread could be moved in a signal handler that had interrupted the vDSO | Only the thread's own instruction pointer was looked at | `test_state.py -k handler_in_vdso` |
| A second move to a nearly full node was refused too soon | Pages allocated ahead counted as used and as still owed | `test_bookings.py` |
| A destination out of memory in mid-copy could have lost a rank that was already there | The kernel kills the largest process, and the restore target is still small | `test_fault_scenarios.py -k would_kill` |
| A `--native` MPICH job that aborted left files in `/dev/shm` | Their names were removed early only without `--native` | `test_other_mpis.py -k abort_would` |
| Memory that two ranks shared behind MPI's back silently became two copies when one moved | Only open descriptors of named files were checked for other users, and no mappings | `test_refusals.py -k two_ranks_share` |
| `ferry drain` said that a silent node may lose power while it held the only copy of some output | A node whose ranks had all exited counted as empty | `test_drain.py -k holds_the_output` |
| A health command ran with SIGPIPE ignored, so a pipeline in it could hang and drain a healthy node | It inherited that from the agent | `test_reclaim.py -k pipeline` |
| A lasting cut between two nodes hung the job without a word | Both stayed in the tree, and a dial never gives up | `test_long_cuts.py -k lasting`; `simulate cuts 0 400` |
| A source that had been cut off with a spare stopped a job that had long run elsewhere | With all its ranks in the vote it took the spare, its parent, for the rest of the job | `test_long_cuts.py -k spare`; `simulate cuts 7 1`, before the fix |
| A move was aborted with "File exists" while the rank remapped memory | The list of a running process's mappings can overlap itself | `image_test --gtest_filter=EarlyLayout.*`; seen in `test_state.py -k memory_churn` under load |
| A move on a node that was at its limit of threads killed the agent, and so the job | Nothing caught the exception of a thread that could not start | `test_moves.py -k no_thread` |
| The contact file of an ended job was enough to run programs on idle standing agents | An agent took any offer that came under the key of the job offered | `agent_test --gtest_filter=DaemonTest.*` |
| Slurm's DRAIN state was ignored after `--detach` or the launcher's death | The launcher itself watched for it | `test_slurm.py -k no_launcher` |
| A launcher killed in mid-launch left its agents for 5 minutes, and now for 40 s | They could not tell it from a slow launch | `test_ssh.py -k slow_launch` |
| On an overloaded node a drain of 48 MB stayed in pre-copy for minutes | Its pace rested on one probe, during which the agent had hardly run, and slow round trips kept it there | `make soak`, job `23-large`, beside the matrix; `agent_test --gtest_filter=PrecopyPacer.Recovers*` |
| `membarrier` failed after a move | The process's registration for it stayed behind | `test_state.py -k limits` |
| A node that Slurm had wanted back and then resumed never took ranks again | Only a drain that had succeeded was undone | `test_slurm.py -k could_not_be_emptied` |
| `ferry drain` crashed, with its node drained, if a long report could not be written | The formatting library throws then | `test_drain.py -k long_report` |
| On real machines a drain spent a minute in a pre-copy of 9 MB | The pacing took a trickle of scattered pages for the link's speed, and the network's own jitter kept it there | `precopy_pacer_test.cpp` |
| `MPI_Bsend` failed on a buffer that was large enough, under MPICH and Open MPI 5 | A message kept its room until an acknowledgement that a ring of ranks can outrun | `test_other_mpis.py -k corners`, `tight_bsend` |
| Under MPICH, calls on a rank's own window all but stopped on a shared core, and threads held each other up | ferry slept while MPICH worked in its own segment, or held its lock | `test_other_mpis.py -k sleep` |
| Sessions failed: a second one under MPICH, any under Open MPI 5 | The provider's port opened once only; nobody answered `PMIx_Group_construct` | `test_other_mpis.py -k sessions` |
| Under Open MPI 5 some one-sided programs aborted, and dynamic windows gave range errors | The provider had three of the atomics; Open MPI's list of attached memory is short and is read while it grows | `test_other_mpis.py -k dynamic`; the atomics are Open MPI's own now |
| Ranks that had mapped one file on a file server were not kept from moving apart | Only files that travel were checked for other users | `test_file_names.py -k two_ranks_share` |
| `--auto-drain` drained a healthy machine in a phase of little work | Its own messages and output kept the network's software on its only core, and that it waited 81% of the time did not excuse it | `straggler_detector_test.cpp` |
| A rank that kept replacing a restart file was refused, even where both nodes saw the directory | The destination compared the file with the source's look of a moment before | `test_local_files.py -k replaced_all` |
| After `RENAME_EXCHANGE` of two directories, the files of one stayed behind | Only the second name was noted | `test_state.py -k closed_files` |
| After `ferry attach` replaced a living launcher, each of the two could print every other line of a rank | The old one took chunks that were meant for the new, and acknowledged them | `tests/audit/run handovers --each 12 --seconds 6`, one job in eight |
| A rank that had called `mkdir` on its `TMPDIR`, as Open MPI 5 does, could not move unless it was root's | That directory was noted as one to make at the destination | `test_state.py -k closed_files`, on a machine without `/var/local/ferry-tmp` |
| Behind a static wrapper that cleared the environment each rank ran as a job of its own, with status 0 | Nothing of ferry's was left in the process to notice | `test_launch_errors.py -k even_the_preload` |
| A `move` or `drain` that had to connect again left committed moves out of its answer, or moved a rank a second time | The agent took the repeated order for a new one | `test_cut_off_commands.py` |
| A path that lost only large packets hung the job or its output without a word, and failed every move | Each connection was made, timed out and was made again, so it was no cut | `test_long_cuts.py -k large_packets` |
| A job was lost when the new process was killed between the copy and the grant | The destination committed without a look at it, and the source then killed the only copy | `test_fault_scenarios.py -k killed_before` |
| Any local user could make `ferry drain --here` wait for ever | It waited for whatever listened under an agent's name | `test_intruders.py -k poses_as` |
| The `TMPDIR`s of ranks stayed on a node that had lost power | Only their keeper and their agent removed them | `test_fault_scenarios.py -k scratch_directories` |
| An agent's start removed a user's own directory, such as `/tmp/ferry-rank-logs` | Only the beginning of the name was compared | `scratch_directories_test.cpp` |
| Links and state streams made as a cut healed could keep 536-byte packets for life | The agents' own dial asked for them for the whole address | `mesh_test.cpp` |
| Named pipes, and input that a rank had not yet opened, stayed behind in silence | Only regular files that it had open or had written were known | `test_local_files.py -k "pipe or stay_behind"` |
| `--auto-drain` blamed a slow node while the job waited for a rank with more work | The phase had changed, and the busy node was not among the six that it asked | `straggler_detector_test.cpp`, `shape_test.cpp` |
| On a jittery network pre-copy took two to three times as long as a raw copy | Every late round trip was taken for a queue, so the pace stayed at its floor | [Real machines](state-copy.md#pacing) only |
| The ranks of one drain froze up to 40 s apart, and the job stalled more than once | Each judged `--timeout` alone, and waited only 5 s for the others' pre-copy | `precopy_time_test.cpp`; `test_drain.py -k long_precopy` |
| On a crowded node a rank was frozen inside a critical section under a file lock | It got 1 ms between stops, too little to be given a CPU, and reading `/proc/locks` used up the timeout | `image_test --gtest_filter=Locks.ProcessIsFrozen*`, four at once beside 40 busy loops on 2 cores |
| On a machine with several NUMA nodes a rank could arrive with its memory on another socket | The agent's threads touched the pages first | `near_memory_test.cpp`; found by reading |
| Ranks with cores of their own yielded at every poll now and then, and a small allreduce took a tenth longer | A visit of the service thread passed for a turn on a shared core | [Benchmarks](standing-cost.md#small-messages-a-second-time) only |
| An all-to-all between every pair of 2,048 ranks stopped the job | The kernel probed every idle link each 2 s, and every slow call was looked up over TLS and at the root | `test_channels.py -k probe`, `dialer_test.cpp`, `shape_test.cpp`; `bench/scale/run all-to-all --ranks 2048` |
| Calls to a slow rank could use up its agent's descriptors | The only bound on their queue was the size of the job | `test_channels.py -k its_descriptors` |
| A launch with 170 ranks of MPICH to a core lost all its nodes | Starved agents became orphans, and their search starved the rest | `shape_test.cpp` |
| A drain of an MPICH job took longer the more processes the machine had | All were searched for sharers of MPICH's segment | `test_other_mpis.py -k many_times` |
| After many restarts the root stopped a job whose ranks all ran | A node's answer to a roll call still stood when a child joined later, with an old row that called the ranks' host empty | `simulate regressions 0 50`; `TreeShape.AChildThatJoinsLaterTakesBackTheAnswerToARollCall` |
| A waiting MPICH rank kept spinning beside a process that woke often | An interrupted round of polls passed for work, and started the spin anew | `poll_backoff_test.cpp` |
| An empty `TMPDIR` outlived a job that ended while a move was being prepared | The agent made the directory before the keeper, which removes it, knew its name | `process_test.cpp`; found by `make audit` |
| A `status` that spanned a job's normal end called its ranks lost | It believed the last agent, to which the others had fallen silent | `test_history.py -k ends_meanwhile`; found by `make audit` |
| A `SIGUSR1` just as the launcher ended killed it, and so replaced the job's exit status | The default action came back with the end of the handler | `test_run.py -k very_end`; found by `make audit` |
| What a moved rank wrote to a mapped file no longer reached the file | The kernel called the file deleted, though it still had that name or another, and the mapping was copied as memory | `test_file_names.py -k "looks_deleted or renamed"` |
| The same for a file that was open and had only a second name left, or whose name began with `.nfs0` | It was taken for unlinked, and the rank got a copy | `test_file_names.py -k "second_name or like_that"` |
| On FUSE, a moved rank wrote to the file that had replaced its own | The first look changed the old file's inode number, and the second found nothing amiss | `test_file_names.py -k replaced` |
| On an overloaded machine a move was refused, though its destination lived | It got no core for 2.5 s, which passed for death | `test_moves.py -k no_core`; found by `make audit` |
| A private mapping of a deleted file read as zeros after a move | It became anonymous memory, and went without its pages if it was `PROT_NONE` | `test_state.py -k lost_mapped_files` |
| A half-read listing went on in another directory, and missed names | Both had the same inode number | `test_state.py -k same_number` |
| The error for a lost rank came three timeouts late | Each root retired just before it would have stopped the job, and the next counted anew | `simulate regressions 0 50`; `test_node_loss.py -k close_to_stopping` |
| A signal just after "agent listening" killed the agent | It said so before it had its loop and its handlers | `test_launch_errors.py -k ready_for_signals`; found by `-k as_new` |
| A moved rank lost its guard pages, seals and scheduling policies | They were not in the image | `test_state.py -k "guards or seals or scheduling"` |
| After a move `linkat` could not name an `O_TMPFILE` file, and its mode was 600 | It was made anew in `TMPDIR`, which is another mount | `test_state.py -k nameless_file` |
| A rank that came back to a node found directories that it had removed; those that travelled lost their time | Only their names were listed, and nothing remembered where they were left | `test_state.py -k own_directories` |
| Behind a wrong MTU a job stood still for three minutes | Each pair of nodes waited out the copy's last resort of 60 s | `test_long_cuts.py -k can_be_drained`; found by `make audit` |
| With `ulimit -s unlimited` in a wrapper, a moved rank crashed when its stack grew | The new process had the agent's mmap base, so later mappings landed just below the stack | `mmap_base_test.cpp` |
| Untouched arrays that together exceed the machine's memory made a move abort | The kernel had joined them into one mapping, and refuses to commit that much in one call | `sparse_memory_test.cpp` |
| With transparent huge pages, a heap with holes arrived seven times as large | The first write to each block of 2 MiB allocated all of it | `sparse_memory_test.cpp` |
| After a move Fortran's `INQUIRE` missed an open file and the log was overwritten; SQLite in `TMPDIR` turned read-only | Both remember device and inode numbers, which the move changed | `test_file_ids.py`; `test_state.py -k file_ids` |
| After a move `dlopen` loaded a library twice, or returned one library for another | The dynamic loader had the source's device and inode numbers | `test_file_ids.py -k dlopen` |
| Any local user could stop any job with one packet, and hold root's `drain --here` | The packet carried a socket with `SO_LINGER`, and the receiver blocked in closing it | `test_intruders.py -k "slow_to_close or hold_root"` |
| Root's `drain --here` could miss an agent and exit 0, run out of descriptors, or print another user's escape codes | It believed `/proc/net/unix`, which skips entries while sockets close, and whatever answered | `test_intruders.py -k root` |
| Through a relay on the port of a node that was down, ranks ran on another agent, or the wrong node was drained | TLS proved the job and not the node | `test_intruders.py -k relay` |
| The core file of an agent or a launcher held the root key | Nothing prevented the dump | `test_security.py -k dump_no_core` |
| Plain `make` ran sudo and installed packages | It shared that step with `make test` | `test_install.py -k install_packages` |
| Moving a rank filled the holes of its shared memory at the source, and booked them at the destination | The only way to that memory is through the mapping, and a read allocates | `sparse_memory_test.cpp` |
| A move, even an aborted one, marked a robust mutex in a shared file as abandoned | The kernel does that when it ends the other copy of the process | `memory_losses_test.cpp` |
| A read-only shared mapping of a deleted file could be made writable after a move | It kept the descriptor's rights with which it had been filled | `memory_losses_test.cpp` |
| A file or working directory that was replaced during the freeze was swapped under the rank | The destination checked the name before the copy, and opened it again afterwards | `file_restorer_test.cpp` |
| A full disk at the destination stopped the job. Another user there could stop it too, or read a private file | Directories were made and files named after the commit | `test_local_files.py -k cannot_create`; `test_other_users.py -k "during_the_move or in_the_vote"` |
| Ranks read each other's `tmp.$$` | Every pid namespace counted from 2 | `test_child_pids.py` |
| Under MPICH a rank ran on after `MPI_Abort`, and changed the exit status | MPICH awaits no answer to its request, which another thread read | `test_every_mpi.py -k aborts` |
| An accumulate of over 2^31 elements did nothing | Its count was cast to `int`, and the error was dropped | `test_mpi_corners.py -k accumulate` |
| `MPI_T_init_thread` before `MPI_Init` stopped an Open MPI job | The library listed its components before ferry had added its own | `test_every_mpi.py -k before_mpi_init` |
| Two handles of one MPI file had one shared pointer, and closing one blocked all moves | Open MPI gave both the same lock file | `test_every_mpi.py -k two_handles` |
| Wrappers saw no local rank, and `SLURM_PROCID` 0 in every rank | Those variables were not set, or were the batch script's | `-k wrappers_see` |
| Root's native ranks wrote `.ferry-written` into a `/var/local/ferry-tmp` that an earlier bug had left on the host | Any directory of that name passed for the rank's own | `test_scratch_mount.py` |
| Under Slurm, `ferry drain` said that a node may lose power whose loss ended the job | It knew nothing of the batch node or of `--no-kill` | `test_slurm.py -k must_stay_on` |
| `a : b` ran only `a` | The colon was passed on as an argument | `test_launch_lines.py -k coupled_job` |
| Commands said "several jobs run" when one did | A spare that was cut off restored the contact file of an ended job, and a job out of reach counted as running | `test_contact_files.py` |
| Fortran input that was staged on each node barred every drain | It is opened for reading and writing, and so was noted as written. Large copies also had to have one time | `test_staged_input.py` |
| With `--common-cpu`, a rank that used gfortran's `MATMUL` died of SIGILL after a move to an older CPU | Only the C library and three named libraries were limited, and other code asks the CPU itself | `tests/lab -k common_cpu`, `test_refusals.py -k common_cpu` |
| After a move to a newer CPU, code that asked the CPU for the first time saw FMA | Only missing features refused a move | `tests/lab -k more_features` |
| A rank got a lock while its holder moved, and SQLite updates were lost | The lock was free between the source's death and the destination's attempt | `test_locks.py -k no_kind` |
| Moving a rank that held a lock on a log stopped the job | Lines that other ranks appended during the freeze passed for an intruder's | `test_locks.py -k without_the_lock` |
| Records were lost after a move parted two ranks that wrote one NFS file | They had relied on one client's cache | `tests/lab/test_nfs_writers.py` |
| On Linux 6.1 with two NUMA nodes, a thread's stack sometimes arrived as zeros | `smaps` there does not count a huge page that NUMA balancing or `mprotect` has made inaccessible, and a mapping with a count of zero was not searched | `tests/lab/test_memory.py -k does_not_count` |
| Before Linux 6.7 a pre-copy had the destination allocate pages that the rank had only read | `pagemap` shows the shared page of zeros as present | `tests/lab/test_memory.py -k zeros` |
| A rank that `numactl` had bound to one socket arrived with its pages on both, and without its policy | Policies did not move, and pages were placed by the CPUs that ferry had given the rank | `tests/lab/test_memory.py -k their_nodes` |
| Files stayed on the old node after `mv draft out; mkdir -p out` | The failed `mkdir` turned the note of a whole tree into a note of one name | `test_state.py -k "share_nothing and closed_files"` |
| A directory looked empty after a move and `rewinddir` | ext4 does not rewind a descriptor whose first read was at the end | `test_state.py -k directories`, on ext4 |
| The children's CPU time, the fault counts and the peak memory started again after a move, and a new child began with its parent's CPU time | Only the rank's own times were carried, in a page that `fork` copied | `test_state.py -k cpu_time` |
| A socket pair whose peer had closed with data unread gave end of file in place of `ECONNRESET` | The error was not in the image, and the search for unread data consumed it | `test_state.py -k socket_pairs` |
| Pages past the end of a deleted, mapped file turned into zeros, or the move aborted with "the other end closed the connection" | The file's size was taken from the mapping | `test_state.py -k lost_mapped_files`; `image_test --gtest_filter='*PastTheEnd*'` |
| A move killed another rank at the destination, for want of memory | The booking left out files on tmpfs | `test_bookings.py -k tmpfs` |
| A short copy of a log stayed on the old node under the log's name | Nothing marked it | `test_travelling_files.py -k old_copies` |
| A rank that had emptied its `TMPDIR` left its earlier files behind | The list of them was in that directory | `test_travelling_files.py -k empties` |
| Files that travelled lost their group, ACLs, attributes and small holes, and directories their mode | Only a file's mode and time were in the image | `test_travelling_files.py -k acls` |
| `--dry-run` passed drains that were then refused: for room, or for a file that two ranks write | It gave each booking back at once, and writers were sought only in the freeze | `test_travelling_files.py -k dry_run`; `test_local_files.py -k cannot_travel` |
| On NFS a moved rank read an old version of its own restart file, or found files that it had removed | The destination's client had cached the name | `pytest tests/lab/test_nfs_caches.py` |
| Ranks that appended to one NFS file with Fortran's `position='append'`, or to one FUSE file in any way, were parted and could lose records | Only NFS files that were open or had been opened with `O_APPEND` counted | `test_file_servers.py -k closed_files`, `tests/lab -k fortran_log` |
| A moved rank lost its System V objects and closed POSIX semaphores, and made new ones in their place | Nothing recorded that it knew them | `test_ipc_objects.py` |
| On FUSE a moved rank found files that it had removed | The kernel keeps a name until its timeout, whatever its directory's attributes say | `test_file_servers.py -k no_name` |
| A rank that had switched huge pages off except where advised got them everywhere after a move | Only the value 1 of `PR_GET_THP_DISABLE` was known | `sparse_memory_test.cpp` |
| Ranks that shared an MPI-IO file on NFS were refused | A file opened for reading and writing was not marked as MPI-IO's | `tests/lab/test_nfs_writers.py` |
| A rank that often replaced a symbolic link was refused for a dangling one | The link was read after the list of its files, and led to a newer one | `test_travelling_files.py -k keeps_replacing` |
| Before Linux 6.5, a semaphore `eventfd` arrived as a plain counter | Those kernels do not name the mode in `fdinfo` | `tests/lab -k eventfd` |
| On NFS v3 with Linux 6.1, a move turned an `F_OFD_SETLK` lock into a POSIX lock, or stopped the job with "a process outside the job took the lock" | That client's `fdinfo` calls the lock POSIX, so the source released the wrong kind | `tests/lab -k file_locks` |
| A job that went on from restart files staged on each node could never move; a rank found a staged file again that it had removed | The destination's unchanged copy counted as somebody else's file | `test_staged_restart_files.py` |
| A rank found the old size, mode or time of a staged file after a move | `truncate`, `chmod` and `utimensat` made no note, so the destination's copy passed for equal | `test_staged_input.py -k without_a_write` |
| Two names of one symbolic link became two links | Only regular files were searched for second names | `test_state.py -k scratch_directory` |
| A lock was lost if its file had been mapped and then closed | Locks were sought only through descriptors. Such a rank is now refused | `image_test --gtest_filter='*OnlyAMappingHolds*'` |
| A drained node still had the hidden copies of a move to it that was aborted | The drain did not wait for their removal | `test_travelling_files.py -k aborted_move` |
| A directory that its owner cannot enter arrived with a new time | The time was set through the directory's entry `.` | `test_state.py -k "share_nothing and own_directories"` |
| Quantum ESPRESSO's `ph.x` aborted after a move on per-node disks | It makes a directory only if `stat` does not find it, so only one rank on the node had noted the directory | `test_local_files.py -k has_found` |
| Moves of a rank that removes directories were refused at random | The look before the freeze listed an open directory that was gone a moment later | `test_travelling_files.py -k keeps_replacing`, on two busy cores |
| Moves were aborted for a child process that the program had not started | ferry's own child was reading a staged file | `test_staged_restart_files.py -k no_attempt` |
| A move took a rank out of its mount namespace, freed it from Landlock, or gave it capabilities back | Capture dropped what it did not know | `image_test --gtest_filter='*LostProperty*'` |
| A moved rank crashed when its stack grew | The destination's lower hard limit was applied in silence | `test_refusals.py -k lower_hard_limit` |
| A signal to a frozen rank was lost | It died with the old copy | `test_obstacles.py -k signal` |
| A rank that calls `system()` in every step could not be drained | The drain looked five times, whatever its timeout | `test_obstacles.py -k child` |
| A `sendmsg` or `recvmsg` that was half done came back short | Only the calls with a plain buffer were continued | `test_state.py -k partial_transfers` |
| If the kernel was short of memory for one call, a rank that had just arrived was killed, or could never move again | The keeper and the agent took any error on their sockets for the end | `test_failing_calls.py` |
| A move hung for ever after one failed write between agents | The connection waited for a read to fail too | `test_failing_calls.py --whole-matrix` |
| Files stayed on the old node if the rank could no longer enter their directory | A path that could not be reached passed for removed. Such a rank is now refused | `test_travelling_files.py -k cannot_enter` |
| A rank that returned found a stale copy in a directory that it had made read-only | The directory got its mode before the copy was removed | `test_travelling_files.py -k become_read_only` |
| Ranks that opened one NFS log for each line lost lines once a move had parted them | Only files that were open at the freeze were compared | `test_nfs_writers.py -k each_line` |
| After a cancelled move, the next one lost a directory or left it with mode 700 | The first arrival was still removing what it had made | `test_failed_moves.py -k aborted_one`; `tests/differential/run --seed 14925`, under load |
| A rank got a `SIGXFSZ` too many | A write that its size limit had cut short was continued | `short_transfer_test.cpp` |
| A lock that only a mapping held was missed, or one was seen that was not there | `/proc/locks` skips and repeats lines while others lock | `image_test --gtest_filter='LockList.*'` |
| After a move, `remap_file_pages` or `mremap` found zeros in shared memory, or `SIGBUS` | Only its mapped pages were copied | `test_state.py -k unmapped_shared_pages` |
| A pending `SIGSTKFLT` was lost in a move | The stub reports with that signal, and the tracer dropped any other of that number | `test_state.py -k every_signal_pending` |
| A timerfd that expired at the freeze never fired | From its expiry until its interrupt, `/proc` shows it like one that was never set | `image_test --gtest_filter='TimerCapture*'` |
| A periodic timerfd that had not been read for many intervals counted one | The kernel counts the others only when it is asked | `test_state.py -k timerfd` |
| `d_ino` from a listing differed from `st_ino` after a move | Only the `stat` calls recorded which files the rank knows | `test_file_ids.py -k only_listed` |
| After a cancelled move and a second one, an old copy kept its name | The second arrival shared the first one's copy, and the source renamed only what it had sent | `image_test --gtest_filter='*AnAbortedMoveHasBrought*'` |
| A directory had an old mode or time after the rank's second return | The rank had renamed it after the first, and its own directories were known by path | `test_travelling_files.py -k second_stay` |
| Of several old copies in a read-only directory, the agent named one | Only the last error was kept | `test_travelling_files.py -k keeps_its_name_is_reported` |
| A move of one rank ended a job whose ranks pass files through their node's disk | Only a rank's own writes were noted, and not its reads of another's | `test_local_sharing.py -k does_not_part` |
| A drained rank could run before its neighbour's files had arrived, or land on another node | Each move of a drain was placed and committed by itself | `test_local_sharing.py -k runs_before`, `protocol_test --gtest_filter='*LocalFiles*'` |
| A private mapping of a deleted file no longer showed writes to a shared one | Each got a copy of the file. Such a rank is now refused | `image_test --gtest_filter='*ShowsWrites*'` |
| A new file got the inode number of a deleted one that the rank still had mapped | The move freed the inode, and only named and open files kept their ids | `test_file_ids.py -k no_new_file` |
| A directory that the rank had removed was there again on its return | It or its parent was read-only or could not be entered, or a file had had its name meanwhile | `test_travelling_files.py -k does_not_come_back` |
| After a move, a private mapping of a deleted file got `SIGBUS` where `mremap` had grown it | Only the mapped part of the file was copied | `image_test --gtest_filter='PrivateMappingOfAClosedFile*'` |
| A private mapping of a deleted file no longer showed a child's writes | The check looked at one process at a time | `image_test --gtest_filter='*WritesOfAChild'` |
| A rank that had made many files took longer to remove them, and filled its `TMPDIR` with notes | Each file had a note | `test_local_files.py -k crowded`, `make stress-ng STRESS_NG=dirmany` |
| A copy that failed at the source advised `ferry check` on the destination | It had the retry policy of a destination's failure | `test_failed_moves.py -k cannot_read` |
| After a return and a further move, `mkdir` succeeded in a directory that the rank had renamed away | Its own directories of the earlier stay passed for another rank's, which are made on demand | `test_travelling_files.py -k not_made_again` |
| A rank that returned found stale copies of files with long names | Stale names were cut at 200 bytes, so another node's copy of another file passed for the one sought | `image_test --gtest_filter='StaleCopy*'` |
| With very many written files, a drain's inspection outlasted its timeout, also for other ranks on the machine | Every note of every process was read, while more were made | `many_notes_test.cpp` |
| A move to a drained or full node advised `ferry check`, and one of a rank that had exited named an obstacle | The advice knew neither case, and the keeper's report of the exit comes late | `test_failed_moves.py -k "suspected or keeper"` |
| A page that the source could not read was reported as "the other end closed the connection" | The source cancelled its streams, and then took the destination's word for the cause | `test_failed_moves.py -k cannot_read` |
| An agent stood still while `$FERRY_HOME` hung | Its event loop looked for the contact file every 10 s | `test_contact_files.py -k hangs` |
| Interrupting `bench/run` during start-up left an agent and its namespace | Nothing owned the nodes until all of them had started | `test_benchmark.py -k interrupted` |
| A moved rank could not write into a directory that its neighbour had made | Only directories that the rank had made or looked at travelled | `test_local_sharing.py -k another_ranks_directory`; such a move is now refused |
| A move of OpenFOAM was aborted because a rank was listing a directory | The freeze did not wait for a listing to end | `test_local_files.py -k short_listing` |
| Under PBS, `ferry run` put all ranks on the script's node, in silence | It did not read `PBS_NODEFILE` | `test_launch_lines.py -k pbs` |
| `/usr/bin/time model` reported only what the model had used on its last node | A parent was not credited with what its living children had used before a move | `test_process_trees.py -k time_reports`, `test_state.py -k of_children` |
| A rank with `multiprocessing` workers from `spawn` could not move | A new semaphore is mapped under a temporary name, which was taken for another file than the semaphore's | `test_process_trees.py -k multiprocessing` |
| Nonblocking MPI-IO, and nonblocking collectives on one rank, were hundreds of times slower than under `mpirun` | Only a message ended a wait, so many short waits passed for one long wait, and the rank slept | `test_channels.py -k waiting`, `poll_backoff_test.cpp` |
| A twin that changed or unmapped its vDSO crashed the rank after the commit, which ended the job | The restore target kept that vDSO, and no digest covers it | `test_hostile_twins.py -k "vdso or clock-data"` |
| A twin took a futex wake-up that was meant for another process | It could wait on a futex in a read-only page of a file | `test_hostile_twins.py -k no_effect_outside` |
| A twin could take all of its destination's memory | Its size was checked only when the source sent log, and without page tables or the node's free memory | `test_hostile_twins.py -k "hogs or neither_booked"` |
| The twin of a rank that allocates much within a step was ended | Its limit followed the snapshot's size, and not the rank's peak | `test_replay.py -k as_much_memory` |
| After `mlockall(MCL_FUTURE)` a snapshot locked twice the rank's memory and 512 MiB more, unchecked | The kernel fills such a rank's new mappings at once. It now gets no twin | `test_hostile_twins.py -k locks_its` |
| A rank that was frozen while it wrote to its replay log kept the log for good, and never got a twin again | The freeze did not let it finish the record | `test_hostile_twins.py -k records` |
| Under the stand-in for Intel's mpiexec, neighbouring ranks started on different nodes; under Open MPI 5 later parts lacked the first part's `-x` | Both were taken to follow their relatives | `test_like_launchers.py -k maps_alike` |
| A model that Python's `subprocess` started ended with status 125 | The wrapper had closed the agent's socket | `test_process_trees.py -k closing` |
| Sending or putting 256 MiB of strided data took 256 or 1,280 MiB more | It was packed whole, and a put listed every block | `test_windows.py -k strided` |
| On a node with an RDMA card, a rank that had called Debian's libfabric could not move | Its verbs provider opens every device, whichever provider is asked for | `tests/lab/test_rdma_links.py -k libfabric` |
| A pre-copy missed what a device wrote to a pinned page, if the device was opened and closed during the pre-copy | Such a write causes no fault, so dirty tracking took the page for clean | `precopy_test.cpp`, `NoWriteToAPinnedPageIsMissed` |
| A drain tried the same destination again through a path that flips bits | After a snapshot, the destination blamed the twin for every failure | `test_fault_scenarios.py -k flips`, on a busy machine |
| On a congested link a move was aborted, and the MTU was blamed | One of its streams had starved for 8 s while the others delivered | `protocol_test --gtest_filter='*StarvedStream*'` |
| After a destination had run out of memory in a replay, the drain chose it again, though another had room | Only the twin was blamed. A move that failed in its snapshot even got a twin again | `test_fault_scenarios.py -k runs_out_of_memory` |
