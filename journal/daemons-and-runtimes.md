# A node's daemons, and runtimes' kernel objects

## The problem

Of 47 small programs that were modelled on public bug reports, 23 failed, nearly all by a refusal. One look-up of a user through sssd, one line to
syslog, or the default settings of Julia or Java pinned a rank for good. None of these objects is the program's own choice, so an option is no cure.
The options below that lost were rejected by reading the clients' and the kernel's behaviour. They were not built, so they have no numbers.

## Name services

| Option | Verdict |
|---|---|
| Turn the caches off by a variable, and wrap `getpwuid` and its kin | Slows every look-up of every job, misses calls within the C library, and leaves the socket |
| Zero pages for a cache | Users of DMTCP report crashes. nscd's client divides by the size of the hash table, which it reads there |
| Map the destination's cache | A thread in a look-up would follow an old offset in another table |
| Copy sssd's caches | Some 10 MB for each of three, for each rank, in the freeze |
| **A cache in the state in which the daemon itself retires one** | The clients take no lock, so they must survive that at any instruction |

For sssd that state is all ones, so nothing travels and a node needs one such file. nscd's cache is small, and travels with a header that says that the daemon is gone.

The socket is harder. sssd's client repeats a request after `POLLERR`, but takes an end of file for "no such user". So the stand-in is reset, and not merely closed.
A thread that has polled and not yet read would still fail, so the rank is stopped again until no request is queued, no thread is in a call on the socket, and no answer waits.
The source looks for an answer once more before the vote.

## epoll

`/proc` does not show the ready list. `epoll_wait` does, and empties it; `EPOLL_CTL_MOD` queues a ready file again. The two together read the list without changing it,
and set it at the destination. That is exact only if nothing else wakes the file meanwhile, so timers, signals and datagrams, whose capture sends them again, stay refused.

## inotify

The kernel shows a watch's inode, and only root may open a file by its handle. A search alone would walk file servers, and a note alone misses renames and Go's raw calls.
So a note proposes a path, a bounded search is the second source, and a trial watch confirms either.

No call adds an event to a queue. To wrap `read`, `poll` and `epoll_wait` would cost every program, so a rank with unread events waits. The rank's own queue cannot
show a change during the freeze, since ferry's reading of a watched directory fills it too. A second set of watches, without the events of reading, does.

## io_uring

Four things had no direct call.

- **The flags.** `fdinfo` lists the entries between head and tail as the kernel would read them. Numbering the entries and moving the heads back shows whether there is an index array,
  and the entries' size. Moving the tail instead would have let a polling thread run them.
- **The counters.** The kernel and liburing each keep private copies. Empty requests count the kernel's up.
- **The addresses.** `mmap` of a ring takes none, so the gaps above the old place are filled for a moment.
- **The threads.** Workers and the polling thread are listed with the program's, and cannot be traced. A wrong guess was that libuv has no polling thread by default: that of Julia 1.12 has.

## Java

Java's lock is held by a mapping alone. A general handover would have to unmap the file at the source, and pass the fence that other locks use. This lock guards no data,
so the destination simply queues for it. Other locks through a mapping stay refused.

## What failed, and what was measured

- The first version made a ring's descriptor in the agent's usual way, and passed it over a socket. The kernel refuses that for a ring, so it now stays in the process that made it.
- Unit tests with empty requests passed while a real program was refused: its buffered writes had started a worker, and the thread count in `status` differed.
- A rank whose ring of 8 entries had served 10 million requests was frozen for 1.6 to 1.8 s, on a loaded machine. Hence the limit of 30 million. Counting up ahead of the freeze would lift it.
- Two threads in each of two ranks looked up names without end. No answer was wrong and no drain refused: with sssd 2.8.2 in 12 drains with its cache and 20 without, and with nscd 2.36 in 4.
  The ranks ended with a node's real caches mapped again. The automated tests use mocks, since the real daemons would change the machine's name service.
