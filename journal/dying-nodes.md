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

A wrong guess: the transfer was thought to be the only victim. The command gave up after its fourth broken connection, in three of five runs, and exited with 1 while the drain went on. It now counts only those in a row.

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

What is left: a library that is overwritten in place after the last round, on a disk that then also refuses `stat`, passes for its older version.

## Saying so in time

A late drain's signal is useless to a frozen rank, and a late drain freezes at once. So with `--late-signal` the ranks run until the deadline. The option is the job's, since only the program's user knows the signal, and notices come with no command.
The estimate is the drain's own probe of 150 ms. At a loss of 10% it said 1,042 s for a copy that took 19. That is why the hold needs the option.

## Slow nodes

A node that was slow from the first second has no past. It was named only if its ranks waited less than half as much as the others, which fails once a step is about half communication. It is now also named if they wait 15% of the time less.
A node that thrashes was taken for one whose ranks do much I/O of their own, since the pages that are read back count as that. Memory pressure with major faults is now a sign of its own. Only the model of the unit tests has shown that; no test has swap.
