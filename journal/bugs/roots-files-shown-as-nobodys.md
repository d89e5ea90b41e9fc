# ssh and winbind distrusted root's files

**Symptom.** With no move, `ssh` in an ordinary user's rank exited with "Bad owner or permissions" for a file in `/etc/ssh/ssh_config.d`. `wbinfo -p` got no answer.

**Cause.** The rank's user namespace maps only the user, so `stat` gave 65534 for root.

**Fix.** The [owner service](../groups-and-acls.md) tells a file's owner and group. The first attempt (57f013a7) did only that, and was undone: each question held a socket, so threads that kept asking barred every drain, and a child that was forked meanwhile barred it for good.

Now a move may cut a question off. The socket has a mark, the new process gets an unconnected one under that number, and the caller asks again. To leave the descriptor out would let another thread take its number.
The question also sends the file's name, and no longer a descriptor, which a move would have to carry or refuse. The caller compares the inode in the answer, and opens the file only if the service has found another or none, as behind `/proc/self`.

| Option | Why not |
|---|---|
| A seccomp notification, which holds no descriptor | It took 10 µs in a small program. But every rank would need the filter, and a process can have [only one listener](../call-filter.md#the-filter-that-stayed) |
| A System V queue | Its id means another queue after a move, and it outlives a killed keeper |
| Show root for every unmapped owner | `ssh` would then trust another user's file |

**Cost.** A user with no other groups now also pays for each `stat` of another's file: 47 to 59 µs against 1.2 µs, in three runs at a load of 65 on 32 cores. Python asks 909 times as it imports numpy.

That showed, so the rank now keeps up to 4,093 answers on each host, by inode and time of change. A known file costs 3 µs. These are ranges of ten runs in one rank, at a load of 56 to 70:

| In milliseconds | 0.3.0, with wrong owners | Asking each time | With known answers |
|---|---|---|---|
| `python3 -c "import numpy"` | 130 to 300 | 254 to 356 | 193 to 338 |
| `find /usr/include` | 38 to 90 | 115 to 254 | 88 to 136 |
| The same with `-size`, which asks about all 10,223 files | 150 to 276 | 622 to 1,092 | 714 to 1,039 |

The gain for Python is within that noise, and a walk of more files than the table holds gains nothing. Only a repeated `stat` is clearly cheap again.

A twin cannot ask the service. A user with the ids 65534:65534 still sees all files as its own.

**In a container.** A second reader (a model) ran `unshare -r` in a rank. The service's answers are the host's numbers, so root's files seemed the program's own, and a Go program's `chown` to itself failed with `EPERM`.
The filter now leaves such a caller to the kernel, and the library takes no answer that equals the caller's id (`process/owners-in-own-user-namespace`).

**Test.** `apps/ssh-refuses-sites-settings`, `apps/winbind-distrusts-its-socket` and `apps/owners-of-files`, and for known answers `apps/owner-changes`. For drains, `apps/threads-stat-roots-file` and `apps/fork-during-stat-of-roots-file`.

**Found by.** An independent tester (a model).

**Measured cost.** On a quiet machine with 32 cores, as an ordinary user, 14f9e0fc and 57340b68 in turn, each figure the median of five jobs. `find` over 77,432 files of root's took 939, 953 and 986 ms before, and 1,599, 1,685 and 1,598 ms after; without ferry it takes 260.
A job of `true` took 76 and 71 ms, and one that imports NumPy and mpi4py 239 and 231. All these jobs together took 13.5 CPU seconds before and 34.6 after, which is [the `find` and the service that answers it](../cpu-time-of-jobs.md).
