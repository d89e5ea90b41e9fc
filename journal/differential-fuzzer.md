# The differential fuzzer

Every round of hand-written tests found more state that a move dropped, and each test covered only what its author
had thought of. `tests/differential` runs a random program twice under the real `ferry` command, once undisturbed and once
with moves. Each move may be refused. The job must not die, and the two logs and the final files must be equal.

## Design

| Choice | Why, and what else was considered |
|---|---|
| One interpreter in C, and programs as lines of text | Compiling generated C would cost more than both runs together. Every operation is safe in every state, so shrinking is deleting lines |
| Calls through the C library | ferry's notes and file ids live in wrappers of those functions. Raw system calls, as syzkaller makes them, would only find what the manual already says |
| The undisturbed run is under ferry too | A native run differs in pid, groups and `TMPDIR` before anything moves. The price: a wrapper that is wrong in both runs goes unseen |
| The log has relations, never addresses, times or inode numbers | "This name is the file in slot 3" is equal in any two correct runs. After a failure the program runs undisturbed once more, and if that differs too the fuzzer blames itself |
| Each program uses a few of 26 groups of operations, and one to three of four directories | With everything in every program, calls seldom meet on one file, and some named pipe refuses nearly every move |
| One job for each run, on standing agents | Many programs in one job would share limits, timers and left copies, so a seed would not replay alone. A job starts and ends in 0.12 s, and the moves cost more |

There are three nodes in namespaces. The working directory is a tmpfs of each node's own, so copies often get one inode number.
A second directory and `TMPDIR` are on each node's own part of one disk, so they have one device. The fourth is shared.

A program pauses two to six times, blocked in a call or busy in a loop that checks itself. At each pause the rank is moved or
drained; or a move is cancelled half-way; or it is prepared in this pause and freezes in the next; or it races the program as that runs on.
One program in ten is large enough for a pre-copy. A seed fixes the program and the moves, but not the instruction at which the rank stops.

## It can fail

On the code as it was before the work on failing closed, 75 of the first 100 programs failed. It found the known defects that one rank
can show: changed inode numbers, pids that children had had before, short copies under their final names, and directories with mode 700.

`tests/differential/plant-bugs` builds ferry with one bug at a time:

| Planted | Found within |
|---|---|
| A pending signal, a signal stack, the floating-point registers, a timer's interval or a pipe's contents are lost | 30 programs each |
| A closed file stays behind | 30 |
| A page that changed after the pre-copy is not sent again | 30, as a wrong time in the program's own record of its files |
| A lock is lost | 90 |
| A zombie's parent gets `SIGCHLD` again | 30 |
| A child's POSIX lock on an inherited file is lost | 300 |

## What it found

These were new. [early-bugs.md](early-bugs.md) names a test for each.

| Found | Program, shrunk | Now |
|---|---|---|
| Files stayed on the old node, in silence | `mkdir d; mkdir d/e; rename d e; mkdir e` (which fails, as in `mkdir -p`); move | Kept |
| A listing was empty | Read a small directory on ext4; move; `rewinddir` | Kept |
| A staged file had its old mode and time again; the same held for `truncate` | `fchmod` or `futimens` on input that every node has; move | The file counts as written |
| A lock was lost | `flock`; `mmap`; `close`; move | Refused |
| The children's CPU time and the fault counts went back. Reading that code showed that a new child began with its parent's CPU time | `getrusage` on both sides of a move | Kept |
| `ECONNRESET` became the end of the file | Close one end of a socket pair with data unread; move | Kept |
| `SIGBUS` became zeros, or the move aborted with "the other end closed the connection" | Map past the end of a file; delete and close it; move | Kept if private and inaccessible, else refused |
| Two names of one symbolic link became two links | `symlink`; `link`; move | Kept in `TMPDIR`, else refused |
| Files stayed on the old node | Write a file; `chmod 666` of its directory; move | Refused |
| A stale copy stayed in the rank's own directory | Write a file; move; `chmod 555` of its directory; move back | Removed |
| A lock that a mapping would have held ended early | `flock`; `mmap`; move; `close` | No call tells which descriptor a mapping was made from. The manual says so |
| A directory had a new time | `chmod 640` of a directory; move | Kept |
| Extended attributes, and the time of a link in `TMPDIR`, were lost | `setxattr`; move | Kept, by the work in [files-at-the-destination.md](files-at-the-destination.md) |

## Wrong guesses

The fuzzer was at fault six times:

- It added two CPU times in floating point, and a program that had changed the rounding mode saw the sum go back.
- It stored bytes past the end of a file in a mapping's last page. The kernel may clear those at any time.
- It compared all that `F_GETFL` gives, including `O_DIRECTORY` and `O_LARGEFILE`, which only say how the file was found.
- It looked for leftovers before the destination of a cancelled move had cleaned up.
- It listed ferry's own files in `TMPDIR` when that was the working directory.
- It held a move at a hold point while it waited for `ferry cancel`, or for a program that the move kept from forking. 100 programs took 549 s in place of 25.

## What it leaves out

It avoids `linkat` on a deleted file, or on one opened with `O_EXCL`; times of change; and `mlock` of a mapping
that [may come to hold a lock](bugs/lock-through-written-mapping.md). It allows an old copy to keep its name in a
directory that the rank has made read-only, which the agent reports. It has one rank and no NFS; `make lab` and `make audit` have those.

## stress-ng

stress-ng forks every worker, and at that time a rank with a child could not move. A preloaded library of 50 lines starts MPI and makes the first `fork`
return 0, so the rank itself goes on as the worker. At first no worker ever stopped: the handler of `SIGALRM` compares `getpid()`
with the first process's, and so took the worker for the parent.

With 6 drains each, 102 of 103 stressors passed, and 567 moves committed. Hard links and more than 4,096 files caused most refusals.

It found the lost extended attributes on its own, and three things that were at first only written down:

- `remap` failed after a move, which lost [shared memory that was not mapped](unmapped-shared-pages.md).
- `dirmany` makes files without end. The agent [read every note](many-written-files.md) before it refused the move, and so outlasted a timeout of 20 s.
- `signest` showed that a pending `SIGSTKFLT` was [swallowed by the stub](stub-signal.md).

## Results

The last section has the latest result. The first two campaigns shared 13 cores, on a machine with a load average of
about 200. On 5 quieter cores a program takes 1.1 to 1.3 seconds of one core.

| Campaign | Programs | Dead jobs | Failed |
|---|---|---|---|
| From seed 10,000, stopped early | about 6,700 | 0 | 37: 30 from the causes above, by their symptoms, and 7 from those below |
| From seed 10,000 again, after the fixes above | 3,000 | 0 | 1 |

In the second, 2,789 programs moved at least once, and 9,246 moves committed. Of the 6,561 attempts in its first 1,600 programs, 4,907 committed (75%), 477 were cancelled on purpose (7%), 151 ran into
a timeout (2%), and the rest were refused (16%):

| Refusals | Reason |
|---|---|
| 210 | A different file is at the destination, as after a write to input that every node has |
| 199 | A hard link or named pipe |
| 149 | A mapping reaches past the end of a deleted file |
| 139 | A child process |
| 105 | An open or working directory has been removed |
| 77 | A socket pair of datagrams that is half closed |
| 58 | An open file has another name |
| 89 | Others, none over 24 |

These differences were open after the second campaign, and none had been shrunk:

| Seeds | Seen | Suspected |
|---|---|---|
| 10110, 14925, 13842, 16592, 18212 | A directory on a node's own disk is lost, has a new time, or comes back with mode 700 | The destination of a cancelled move still makes or removes directories while the next move arrives. Replayed, 14925 failed once more under load, and once had a move abort with "cannot put ... in place" |
| 15694 | A `SIGXFSZ` too many | A write that `RLIMIT_FSIZE` cut short is continued at a freeze, as if it were to a pipe |
| 18658 | `d_ino` differs from `st_ino` | A move between two calls of a listing |
| 13368 | An old copy keeps its name | Unknown |

## The first whole campaign

Two of the suspicions above led to changes. A new arrival now waits until aborted ones have been removed, and a write to a regular
file is no longer continued. Then seeds 10,000 to 19,999 ran on 14 cores of a busy machine. No job died, 9,388 programs
moved, and 31,200 moves committed, which is 76% of the attempts. **Four programs still saw a silent difference.**

| Seeds | Seen | Known so far |
|---|---|---|
| 18212, 17935, 19973 | A directory on a node's own disk has another time of modification | 18212 failed in four replays of four, each with six commits and no abort. So blaming cancelled moves for it was wrong. `choose_directories_to_restore` leaves a directory's time alone if it does not count the directory as the rank's, which is the first place to look |
| 17912 | A timerfd had not expired when the undisturbed run's had | Not examined |
| 18702 | Two undisturbed runs disagree about a mapping's contents | The fuzzer's own fault |

Seeds 18658 and 13368 passed this time, but nothing was changed for them, so they still count as open.

A review of the fuzzer found that `list_leftovers` excuses every old copy in a directory of mode 555, without checking that the
agent has reported it. That could hide a defect.

## The causes of those

| Seeds | Cause | Now |
|---|---|---|
| 18212, 17935, 19973 | The rank made a directory, left, came back and renamed it. Its own directories were known by path, so its next return left the time alone, and the mode too | They are known by inode and time of birth |
| 17912 | The freeze fell between a timer's expiry and its interrupt | Kept; see below |
| 18658 | The rank knew a staged file only from a listing, and only the `stat` calls recorded such files | Kept, [within bounds](file-ids.md#the-mapping) |
| 13368 | A move followed a cancelled one to the same node, and shared the copy that this had brought. The source renamed only what it had sent | The destination names such files in its answer. The wait for aborted arrivals had already made this rare |
| 18702 | The fuzzer's. It let `mremap` grow a mapping if the file was still open, by inode number. An anonymous mapping had replaced the file's, and a new file sometimes got the number | Mended. With the growth forced, the log has the other run's digest |

The seeds of 13368 and 17912 never failed in a replay. Their causes come from reading the code, and each has a test that shows the same symptom.

The check of old copies now excuses only those that the agent has named. Writing it showed that the agent named just the last of several.

### A timerfd at its expiry

From its expiry until its interrupt, a timerfd has no time left and no ticks, in `/proc` and in `timerfd_gettime` alike. So does
one that was never set. A loop that reads `/proc` at the moment of expiry hit that state in its second round.

| Option | |
|---|---|
| Wait a fixed time and read again | A virtual CPU can be away for any time |
| Read again before the commit, and abort on a change | Free, but it only makes the window as long as the copy |
| **Sleep for a microsecond on every CPU, and read again** | Kept. A CPU fires its timers in order, so this is exact. It took 4 ms on 32 busy CPUs, for each timerfd that is not running |

The same code lost the intervals of a periodic timerfd that had not been read: the kernel counts them only when asked. The fuzzer has no such timer.

## The second whole campaign

Fresh seeds, 30,000 to 39,999, took 17 minutes on 16 cores at a load average of 150. No job died, 9,408 programs moved, and 31,129 moves
committed. Six programs failed, each for a new cause. That no cause came twice says that more of this rarity remain.

| Seed | Cause | Now |
|---|---|---|
| 33317 | A directory that the rank had removed came back, because its parent on the old node was read-only | Removed |
| 38958 | The same, because a file had its name on the next node, and any entry there counted as a directory that stays behind | Removed |
| 38127 | A private and a shared mapping of one deleted file each got a copy | Refused. To keep it needs to know which pages of the private one are its own |
| 38400 | A move freed the inode of a deleted file that was only mapped, and a new file got its id | The id is kept |
| 32938 | Stale names were cut at 200 bytes. Another node's copy of another file, with the same inode number and time, passed for the one sought | A name that is cut ends in a hash |
| 32238 | The fuzzer's. A move was cancelled just after its files were put in place, and the fuzzer looked before they were removed | It waits for the destination's process to go |

The first guess for 32938 was a late renaming at the source. Every order of those steps turned out to be safe.

32238 did not recur in 100 cancelled moves. With the agent's `renameat2` and `unlinkat` slowed, the old check failed in 20 of 49, and the file
was gone 3 s later each time. The new check failed in none of 62.

## Process trees

A third of the programs now have up to three forks that last (`interpreter/family.c`). A line names its process, so every operation runs in children and
grandchildren too, on the offsets, pipes, locks and memory that they have inherited. Separate operations for children would have covered only what their author thought of.
Further operations end, reap, orphan, stop and signal them, and make groups and sessions. Others keep `cat | cat` with bytes under way.
A pause may wait for a child, read a full pipe from one, or share a mutex and an offset with two. One program in seven runs under a shell, a pipeline or `timeout`.

The planted loss of a child's lock was missed in 600 programs, three times. It was found once descriptors logged their locks, and half the families
began with two open files and used them. The third campaign ran before that change. The other planted bugs have not been run again.

The first 1,000 programs, from seed 1,000, had 3,078 commits and no dead job. One failed by the fuzzer's fault: a child named a file from `O_TMPFILE` that its parent had
already named and removed. They also showed that a descriptor which was closed during the inspection counted as a lasting obstacle.

stress-ng ran whole at ea66e8e, at a load average of 90 to 130: 100 of 103 stressors passed, 99 moved, and 1,938 moves committed. `tsc` does not run on this CPU,
and is now skipped. `link` and `dirmany` [took too long to remove their files](many-written-files.md).

## The third whole campaign

Seeds 50,000 to 59,999 took 82 minutes, eight at a time, at a load average of 50 to 130. The code was 3e50a5b, which is ea66e8e before its rebase, on top of 1684dc1.

No job died, 9,319 programs moved, and 30,746 of 40,748 attempts committed. Three programs differed.

Seeds 56748 and 56361 had one cause. After a return, the rank's own directories of its earlier stay passed for another rank's, which ferry makes on demand. So one that
it had renamed away came back. Both pass with that mended.

Seed 56625 differed in a file's time, by the fuzzer's fault. A second store to a mapped page sets the time only if it faults, and after a move it does.
With `msync` in place of the move, the undisturbed run logs the same. Each store to a shared file now faults.

At 279b9046, seeds 700,000 to 709,999 ran in 98 minutes on an overloaded machine. No program failed, 9,014 moved, and 29,243 moves committed.
