# One space of pids for a node

Under `mpirun` a host name and a pid name one process, and so do a pid and a start time. With [a pid namespace for each rank](child-pids.md) neither held. Lock files
[lost updates](bugs/pid-lock-taken-for-stale.md), [a pid file](bugs/signal-to-pid-file.md) led nowhere, [two jobs shared pids](bugs/two-jobs-share-a-pid.md),
[the parent was 1](bugs/parent-is-process-one.md), and a drain [ended psutil's users](bugs/start-time-changes.md).

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| No pid namespace until the first move | Exact while nothing moves, for static programs too | The first drain brings back every bug, so the last row is needed anyway. A killed keeper would no longer end its rank's children. A job of root's needs a namespace for its watch of changes |
| One namespace for a group | Neighbours see each other in the kernel | Nothing for the script or another job. A rank could no longer move alone, and every step of a move assumes a keeper for each rank |
| A placeholder on the host for each rank, which passes signals on | Needs no guess | It cannot pass on `SIGKILL` or `SIGSTOP`, and `ps` shows the wrong process |
| Keep the namespaces. Make each number mean one process on the node, and resolve outside what the namespace lacks | One rule before and after a move | Needs the preloaded library |

## Numbers

**The first process** has its host's pid. Only root may choose that, so the keeper guesses the host's next pid, forks with that number inside, and forks again if the guess was wrong.
Ranks used to have consecutive pids, which kept `tmp.$$` apart on a shared file system. To keep that, each of a job's N nodes takes only pids with its own remainder modulo N.
That costs about N forks for each rank, and one or two on stand-in nodes.

**Children** count in a range above 32,768, where most hosts' own pids end. A rank has several ranges to choose from that are no other rank's of its job, and books one by a lock on bytes of `/dev/full`.
Ranges are smaller for that: 32,512 pids for a small job, where 4 ranks had a million each. Up to 2,048 ranks have one each, and not 4,096. The keeper of a rank with neighbours looks at its counter five times a second, and not every 6.5 s.

Both need a `pid_max` of 4,194,304 in the namespace, which Linux 6.14 always gives and systemd sets. With 32,768 the ranges of one job fill the space, so a pid of the host's would lie in a neighbour's range. There the numbers are as before.

## Lookups

A `kill` that gives `ESRCH` for a pid beyond the rank's range goes to the [owner service](groups-and-acls.md), which root's ranks now have too. It looks in the user's other ranks with that host name,
and then, on the host of that name, among the host's own processes. `stat` and `access` of `/proc/PID` and five of its files go the same way. A rank that moves between stand-in nodes is there twice. At first both got the signal, and [some came twice](bugs/neighbours-signal-comes-twice.md).
The caller's own job comes first. Another job's rank gets no signal under a pid below 32,768, which nobody has booked, unless that is its pid on the host too.

**Start times.** One offset of the time namespace cannot serve the clock and each process. So the keeper reads the times, since only it sees them rounded as the rank does, and the library rewrites the line.
The first plan was to hand out a copy at `open`. But a program that keeps the file open would never see its CPU time grow, and one that a move stops between `open` and `read` would see the new time; a tight loop of psutil's is there much of the time.
So `read` and its kin know the line by its form, and then ask the kernel whether it came from `/proc`.

**The parent.** A process between keeper and rank would be one more to move. The keeper has a second thread with the id 2 on every host, so `getppid` gives that.
A tester found the price: a thread is no process to `psutil.pid_exists`, `pidfd_open` or `ps -p`, all of which had found process 1. The library [now answers all three](bugs/parent-is-no-process.md).

## What the real programs showed

psutil 5.9.4 and Java 17 know and kill their children after moves. `dotlockfile -p` keeps its count over drains for an ordinary user.

Two guesses were wrong. `ps -p PID` does not open `/proc/PID`, but lists `/proc`. And Debian's `dotlockfile` is set-group-ID: an ordinary user's namespace ignores that bit, but in a rank of root's the loader preloads nothing into it.

## What is left

- Static programs and Go see only their rank. Listings of `/proc` and root's set-group-ID programs [were mended later](pids-of-neighbours.md).
- A rank that has left its first node takes that node's other processes for dead, and they take it for dead. Parted ranks do so of each other.
- From outside, only a first process that has not moved answers to the pid that it knows.
- A host whose own `pid_max` is large numbers its processes through the booked ranges too. A rank's range is chosen away from where the host counts at the launch, and that is all.
