# Draining a node that fails

Operators drain a node because it fails. A stress test found three faults under which the job ran on and its node could not leave, and two under which nobody was told in time.
The times below are single runs on a machine at a load of 60, with a link of 200 Mbit/s between network namespaces. They show whether a drain ends, and are no benchmark.

## A link that flaps

Each silence of 2.5 s ended the attempt, threw the copy away and blamed the destination. With 8 s up and 3 s down, a copy of 12 s failed 8 or 9 times in 90 s.

| Option | Result |
|---|---|
| A longer silence for every move | Not built. A dead destination would cost a frozen job that much more |
| Wait while the mesh has heard from nobody | Not built. A source whose only neighbour in the tree is the dead destination hears nobody either, and a launcher on the source's host is heard during an outage |
| Connect to the witnesses' ports too, and wait while no node answers | Chosen. That drain took 19 s and one attempt |
| Dial the streams again, and resend from a buffer | Not built. Each of up to 512 streams would keep a copy of all that is unacknowledged, in every healthy move. An outage resets no connection |

Waiting alone leaves TCP's backoff, which resends after 0.2, 0.6, 1.4, 3.0, 6.2 and 12.6 s. `TCP_RTO_MAX_MS` bounds the pause to a second, since Linux 6.15.

| 140 MiB | With the options of Linux 6.15 | Without them |
|---|---|---|
| 4 s up, 4 s down | 20 s | 49 s |
| A tenth of all packets lost, each way | 19 s and 27 s | Not done in 60 s |

At that loss nearly all time goes to timeouts of at least 200 ms. So a stream that has lost over 1% gets `TCP_RTO_MIN_US` of 10 ms. Older kernels have neither option, and the release before did not finish at that loss either.
`TCP_THIN_LINEAR_TIMEOUTS` is for the heartbeat on those kernels: five losses in a row would otherwise pass 2.5 s. These runs did not show its gain.

A wrong guess: the transfer was thought to be the only victim. The command gave up after its fourth broken connection, in three of five runs, and exited with 1 while the drain went on. It now counts only those in a row, and a link that was up for 3 s and down for 7 was left in 32 s. One outage of 15 s still ended it, since one failed call did. A command that has heard progress now calls again for the 30 s that the move waits, unless the port is closed.

A reset of the source's connections after 3 s cost the attempt, and the drain went to another node, in 13 s in all.

## A memory error

`UFFDIO_POISON` stands in for the hardware. No real error was seen.

| Question | Options | Choice |
|---|---|---|
| How to find the pages | A search of the page tables in each freeze, or the failure of the copy's own read | The read. It costs a healthy rank nothing, and finds an error that the read itself uncovers |
| Whether a page that cannot be read is destroyed | A page in swap also fails while memory is short, and `pagemap` shows both alike | Only if `smaps` counts no swap in its mapping. Poisoning a sound page would end the job |
| How to poison | `MADV_HWPOISON` needs root, and takes a real page out of service. `mprotect` gives `SIGSEGV`, and a later `mprotect` would show zeros. `UFFDIO_POISON` is exact, since Linux 6.6. An empty file over the page gives `SIGBUS` everywhere | The last two, in that order. The empty file splits the mapping, so it follows the comparison |

`smaps` counts a poisoned page as nothing. So a mapping whose only page was poisoned seemed empty, and would have arrived as zeros with no error. Such mappings are now searched too.

## A dead system disk

Pages of the program that are not in memory cannot be read any more, so memory cannot prove that the spare's copy is equal. Size and time of the file prove nothing. Only a digest from before the failure does.
An agent therefore reads each mapped program and library once, on a thread of its own. The first drain used to do that. A mapping on a failed disk is then treated like a library that the rank has brought along: by its digest, with no call on that disk.

ferry's own code is at risk too. After the page cache was dropped, 7.5 of the agent's 12.0 MB were in memory. That drain happened to need none of the rest. The agent now locks its code and the ranks' library.

A second reader (a model) counted what this costs an agent, in single runs on a busy machine, against 0.3.0. With LAMMPS it reads 79 MB more at the launch, and with Python, NumPy and mpi4py 64 MB. Its first 10 s take 70 to 90 ms more CPU time, on the worker's thread. At rest it uses 0.5 to 0.7% of a core instead of 0.4 to 0.6%. It locks 27 MiB, and its resident memory grows by 10.

What is left: a library that is overwritten in place after the last round, on a disk that then also refuses `stat`, passes for its older version.

## Saying so in time

A late drain's signal is useless to a frozen rank, and a late drain freezes at once. So with `--late-signal` the ranks run until the deadline. The option is the job's, since only the program's user knows the signal, and notices come with no command.
The estimate is the drain's own probe of 150 ms. At a loss of 10% it said 1,042 s for a copy that took 19. That is why the hold needs the option. At first that estimate alone decided the hold, so the option could lose a node that had time to spare.

| A second opinion from | Result |
|---|---|
| The frozen copy itself, which is given up if it is too slow | Not built. It would count compression, but the meter has only the bytes on the wire, and the signal would wait for a thaw |
| A pre-copy | Not built. It sends nothing of memory that is rewritten all the time |
| Filler on the move's own streams, a twentieth of the bytes | Chosen. Streams that are just fast enough spend 6% of the time on it. No answer within a fifth of the time counts as late |

With a link that was 50 times slower during the first probe, the estimate was 1,985 s for a notice of 40. The trial overruled it, and the node was empty after 16 s. On a link that stayed too slow, the trial said 30.9 s, the signal came after 4 s, and the copy took 31.0.

## Slow nodes

A node that was slow from the first second has no past. It was named only if its ranks waited less than half as much as the others, which fails once a step is about half communication. It is now also named if they wait 15% of the time less.
A node that thrashes was taken for one whose ranks do much I/O of their own, since the pages that are read back count as that. Memory pressure with major faults is now a sign of its own. Only the model of the unit tests has shown that; no test has swap.
