# Twenty-one more reports from users of other tools

Users of DMTCP, CRIU and MANA report what real programs hold. For each report below we wrote a small program of our own that has the same kind of state, from the report's opening text.
They are in `tests/programs/reports/reported.c`. Each runs as one rank, so the two about MPI show only that its objects last.

No move changed a result. Sixteen moved at once, and five were refused by name, after which the job ended rightly.

| Report | Program | State | Outcome |
|---|---|---|---|
| [DMTCP 29](https://github.com/dmtcp/dmtcp/issues/29) | `timer_with_thread` | A timer with `SIGEV_THREAD` is made after the move | Moves |
| [DMTCP 106](https://github.com/dmtcp/dmtcp/issues/106) | `pending_alarm` | An alarm is pending | Moves |
| [DMTCP 1227](https://github.com/dmtcp/dmtcp/issues/1227) | `scratch_unit_and_sigusr2` | A scratch file is open, and SIGUSR2 has a handler | Moves |
| [DMTCP 442](https://github.com/dmtcp/dmtcp/issues/442) | `unused_datagram_socket`, `datagram_sender` | A UDP socket is open | Was refused with no way out. Now moves with `--accept connections` |
| [DMTCP 614](https://github.com/dmtcp/dmtcp/issues/614) | `distant_break` | The heap ends gigabytes above its start | Moves |
| [DMTCP 381](https://github.com/dmtcp/dmtcp/issues/381) | `file_in_place_of_socket` | A file has the number of one end of a socket pair | Moves |
| [DMTCP 1163](https://github.com/dmtcp/dmtcp/issues/1163) | `detached_threads` | Detached threads come and go | Moves |
| [DMTCP 710](https://github.com/dmtcp/dmtcp/issues/710) | `child_on_pipe` | A child writes into a pipe | Moves |
| [DMTCP 383](https://github.com/dmtcp/dmtcp/issues/383) | `own_proc_file` | A file in `/proc/self` is partly read | Moves |
| [DMTCP 75](https://github.com/dmtcp/dmtcp/issues/75) | `passed_descriptor` | A descriptor came over a Unix socket | Moves |
| [DMTCP 1100](https://github.com/dmtcp/dmtcp/issues/1100) | `system_v_memory` | System V memory is attached | Refused by name |
| [DMTCP 167](https://github.com/dmtcp/dmtcp/issues/167) | `removed_file_shared_with_child` | Parent and child map a removed file | Moves |
| [CRIU 3162](https://github.com/checkpoint-restore/criu/issues/3162) | `fast_timerfd` | A timerfd expires faster than it is read | Moves |
| [CRIU 2258](https://github.com/checkpoint-restore/criu/issues/2258) | `pidfd_of_child` | A pidfd is open | Refused by name |
| [CRIU 2265](https://github.com/checkpoint-restore/criu/issues/2265) | `long_sleep` | A thread is in `sleep` | Moves |
| [CRIU 1911](https://github.com/checkpoint-restore/criu/issues/1911) | `blocked_recv` | A thread is in `recv` | Moves |
| [CRIU 1992](https://github.com/checkpoint-restore/criu/issues/1992) | `stopped_child` | A child is stopped | Refused by name |
| [CRIU 2016](https://github.com/checkpoint-restore/criu/issues/2016) | `named_semaphore` | A named semaphore is opened again on the new node | Moves |
| [CRIU 2285](https://github.com/checkpoint-restore/criu/issues/2285) | `message_queue` | A POSIX message queue is open | Refused by name |
| [MANA 463](https://github.com/mpickpt/mana/issues/463) | `cartesian_grid_and_mremap` | A Cartesian communicator, and `mremap` | Moves |
| [MANA 218](https://github.com/mpickpt/mana/issues/218) | `subarray_view` | A file has a subarray as its view | Moves |

## What was fixed, and what was not

A client for syslog or metrics keeps an unconnected UDP socket for the whole run, so it pinned its rank for good. A server has one too, and must keep its port. No harmless call tells whether the program or the kernel chose the port.
So the option covers a socket on no particular address, with no port or one in `ip_local_port_range`. A server on such a port is taken for a client, which is why the move needs the option.

The other four stay refused. A pidfd and a stopped child usually last only as long as a helper. System V memory and message queues belong to the whole host, and other processes may use them.
