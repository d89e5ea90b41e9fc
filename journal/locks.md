# File locks, and writers of one NFS file

No kernel hands a lock from one process to another. The source must release an exclusive lock before the
destination can take it, and a third process can get in between.

## The first design, and how it failed

It had three guards, of which the first two remain.

1. A rank inside a critical section is thawed, and stopped again a millisecond later, for up to a
   second. A lock counts as lasting, and gets only four stops, if 20 looks before the freeze all saw it.
   A write lock on a part of a file never does: that is MPI-IO's, and a busy rank is nearly always in one.
   An earlier version stopped a rank only four times, and froze one that spent three quarters of its time in sections of 30 ms inside one.
2. If another process on the node waits for the lock, the rank is not moved.
3. What is locked was compared between the freeze and the taking of the lock. A difference stopped the job.

Eight ranks that counted in one SQLite file lost 12 of 121 updates. SQLite's waiters poll, so the kernel lists none, and
its lock is on a byte past the file's end, so the comparison saw nothing. The comparison also erred the other way: locks are
advisory, and a rank that held `flock` on a log was stopped for the lines that other ranks appended.

## Options

| Option | |
|---|---|
| Refuse if another rank has the file open | Refuses SQLite and the log, and misses a rank that opens the file in the gap |
| Never leave it free: downgrade to a read lock, share that, upgrade | Keeps out every writer, outside the job too, but lets readers in. A descriptor opened for writing alone cannot take a POSIX read lock, and `open(name, "w")` is the usual idiom |
| Hand over the range in two halves | SQLite's lock is one byte, and `flock` has no range |
| A marker lock on the file's last byte, which lock calls test | No messages, but a round trip to the server in each lock call of MPI-IO. On NFS `flock` covers that byte |
| Stop all other ranks by ptrace for the commit | Sees raw system calls, but not children, and collides with those ranks' own moves |
| Let the call succeed, and undo it if a fence is up | The caller's earlier locks in that range are unknown by then |
| **Make lock calls wait at a gate, and close all gates first** | Kept. It needs nothing of the file system that holds the file |

All but the last were only reasoned about.

The downgrade has since been [added to the gate](file-servers.md), for processes outside the job.

## The gate

The agent must know that no lock call is under way and that none can begin. A counter in shared memory would stay raised when
a child is killed in a call. So the gate is itself a lock, on one byte of a file in the rank's `TMPDIR`: shared during each
lock call, exclusive for the agent. The kernel does the counting, children find it, and a rank that is frozen inside a call
takes its share along like any other lock. The byte's offset is the inode number, so other files are not held up.
A `flock` and its unlock on a local disk now take 2.6 µs of CPU time in place of 0.35. The gate adds no call to a file server.

A rank that waits in the kernel for the lock keeps the gate open, and would be given the lock in the gap. The move is aborted
then, and its next freeze waits up to 5 s for the end of the critical section. Turning each wait into polling would avoid that, but
would change the order and the speed of locking in jobs that never move.

## The protocol

A first draft carried fences in the tree's reports and bulletins. The root then had to work out, from reports of different
ages, whether a rank in mid-move would be covered wherever it ended up. That took 110 lines and was hard to believe. Two changes removed it:

- A fence belongs to a rank, not to a node, and goes into the rank's luggage. Once a node has answered for a rank, the answer stays true.
- The luggage is the last thing that a move sends, and waits for the mover's own fence. So the vote needs no change, and
  a rank that is packed, and can take no more fences, waits for nobody. Two holders that move together cannot block each other.

The source asks the nodes directly, while the state is copied. The price is three messages for each node with ranks, and that a
silent node keeps a holder of an exclusive lock from moving. With 32 stand-in nodes on 4 cores, four moves of a holder took 117 to 151
messages and froze it for 55 to 86 ms; four of a rank without a lock took 20 to 62 messages and 26 to 33 ms. That includes the holder's
extra stops. It has not been measured at 512 nodes, where it would be some 1,500 messages. To avoid them, a rank would have to
register with some node before its first lock on each file, and that register would have to survive the loss of nodes.

A wrong guess was that asking all nodes again for a missing rank would be rare. It is the rule in a drain, where the holder's neighbour
freezes sooner and is gone. The first retries now go only to the destinations of moves under way.

Four ranks that waited for one `lockf` range, in sections of 1 ms and then of 200 ms, were drained 30 times each: no attempt was
aborted, and none of 17,996 and 111 updates was lost.

A fence has no timeout, because a paused destination can outlast any. It is lifted by the source, or on the root's word
that the rank has a higher epoch, which a destination reports only once it has the locks.

## Processes outside the job

The source now releases its locks with explicit calls, and then says so. Killing the process, as before, frees the locks only
after its memory, and an NFS client tells the server later still, so the destination could not tell a slow source from an intruder.
After that message, a lock that is busy proves one. If it [only reads](bugs/outside-reader-takes-lock.md), the rank waits for it.

The contents are still compared, but from the end of the copy and not from the freeze. A change is no evidence if another
rank has the file open for writing, which the poll reports. Growth is only a warning: a job script's `>> run.log` must not end a job.

## Two writers of one NFS file

Two ranks on one node wrote separate records of one file. After one had moved, a sixth of the records were lost.

Keeping such ranks together would need one commit for several ranks: between two commits they are parted, and the second may fail.
So the move is refused, and the work is in not refusing too much.

| Safe use | Told by |
|---|---|
| MPI-IO | The file was opened inside `MPI_File_open`. Its locks would not do: ranks that are no aggregators never take one |
| Locks | Both ranks have passed the gate for it. One is not enough, as the log with rank 0's `flock` shows |
| Fortran input, opened read-write by every rank | It is older than the rank |
| A log of a job that spans nodes already | The same poll, without a fence, finds a writer on another node |

The mark for MPI-IO was first made in one of the two functions that note an open file, and MPI-IO's opens take the other. Only the
test on real NFS showed that.

### A log that is opened for each line

At first such ranks were not seen, because noting every open would also refuse ranks that take turns, which is safe. But that left
a silent loss: `O_APPEND` is atomic on one client and not between two. A needless refusal has a remedy, so the library now notes each network
file that is opened with `O_APPEND`, and the check counts it as open.

| Where to note it | |
|---|---|
| A mark by inode number in the gate's file | The agent needs the path, to see that the file exists and to ask other nodes |
| The library's memory | Misses a script's `>>`, and the agent would have to read each neighbour's memory |
| A note for each path, as for local files | Unbounded for a rank that appends to a new file in each step |
| **Notes in 256 slots, found by the path's hash** | Kept. Notes already move with the rank and are shared with its children |

The others were only reasoned about. A path has eight slots to choose from, so that a rank's own log and the shared one do not keep replacing
each other. A repeated open usually costs two more `readlink` calls, and none to the server. The note holds a path and no inode number, so that a log
still counts after it has been rotated.

### Closed files without `O_APPEND`

gfortran's `position='append'` opens with `O_RDWR` and seeks to the end, so those ranks were still parted in silence. It opens its input with
the very same flags.

| How to tell a writer | |
|---|---|
| Note every open that allows writing | Refuses for ever a job whose ranks have all read a grid that rank 0 made |
| Note the file's size and time at the open, and compare at the move | The same for a restart file that all read and rank 0 later overwrites |
| Intercept `write` and its kin | Exact, but on the hottest path, and blind to `FILE` streams |
| **Compare size and time between the open and the close** | Kept. It costs an `fcntl` and an `fstat` at the close of such a file |

The others were only reasoned about. An open that truncates, creates or only writes is noted at once. That refuses ranks that all
write the same output file, which is often harmless, but ferry cannot tell them from ranks that each write a part of it.

Noting all writes had three consequences.

- A stream of new output files would push a shared log out of the table. Files that are empty at the open have a table of their own.
- SQLite's journal is written by every rank and locked by none. A rank that removes or renames a new file forgets it.
- A job on several nodes that writes a file for each step in turns is safe only because another node has a note of the same file. With
  random replacement, some old file is always left on one node alone. Now the least recently used of the eight slots is replaced, and in such a
  job only the newest quarter of a rank's table can refuse its move.

A closed file is looked up only if two ranks have its path. So a freeze makes no request for a rank's own output, and the periodic check for `ferry status`
can include closed files. FUSE counts like NFS, since its clients also append at the end that they have cached.
