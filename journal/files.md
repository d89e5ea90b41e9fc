# Files

What this page says about files on a node's own disk has been replaced: see [store-in-a-move.md](store-in-a-move.md).

A rank knows its files by path. At the destination a path may lead to the same file, an equal one,
none, an old copy, or someone else's. Mistaking one for another gives a wrong result in silence.

[files-at-the-destination.md](files-at-the-destination.md) has later decisions, which replace what this page says of when files get
their names, of old copies, links, modes and warnings on a return, and of where the notes are.

## Telling them apart

`files/file_decision.cpp` decides, once before the freeze so as to refuse early, and again in it.

| At the destination | Known by | Then |
|---|---|---|
| the same file | the inode, on the same boot and device or on a networked file system | reopened, after `fsync` at the source |
| an equal copy, and the rank only reads | a digest; size and time for data over 64 MB, [if the times agree](staged-input.md) | reopened |
| nothing | | it travels, unless it is code |
| what this rank left there earlier | inode, size and time, from a list that moves with the rank | it travels and replaces that |
| anything else | | refused |

Options that were only reasoned about: the inode alone fails on machines made from one disk image,
and a probe file beside each open file needs the right to write there. Digests are cached by inode
and change time, so an agent reads each library once: inspecting Python with NumPy took 10 ms the
first time and 3.6 ms afterwards.

A wrong guess: that inode, size and time in nanoseconds single out one copy. Travelling keeps the
time, and two fresh tmpfs give out the same inode, so the copies on two nodes looked alike. Replacing
one struck both from the list, and the rank was refused when it came round to the other.

A library that was replaced or deleted under a running rank is not an error. Its pages go as plain
memory, so rebuilding a program does not tie its running jobs to their nodes.

## No effect before the commit

A travelling file waits under a hidden name, which the keeper removes however the agent ends, and is
renamed after the commit. `O_TMPFILE` would need no cleaning up, but `/proc` goes on calling such a
file deleted once it is linked, and the next move would believe that. Two ranks that bring different
files to one path must collide before either commits, so each binds an abstract socket named after
the path. A local file that another process also writes is not sent, as it would become two files.

The copy at the source stays. A file that has travelled once goes on travelling after it is closed,
or the rank could come back and open its own old version. If the rank has written such a file and
removed it since, the old copy is removed when the rank returns.

`TMPDIR` must be the same string everywhere, and a different directory for each copy of the rank on one
machine. So each copy mounts its own directory on `/var/local/ferry-tmp`, in its own namespace.
[security.md](security.md) says why there.

## Closed files

At first only open files travelled. A log that is reopened for each line, or last hour's restart file,
stayed on a node that was then switched off, and nothing said so. The options, only reasoned about:

| Option | |
|---|---|
| Scan the working directory for what is newer than the job | Misses other directories, may walk a huge tree, and cannot tell whose a file is when two ranks go to different nodes |
| fanotify, inotify | The first needs root; the second names no process and needs a watch on each directory |
| seccomp or ptrace on `openat` | Sees raw system calls too, but sends every open through the agent, and a filter cannot be taken off or moved |
| **Wrap the C library's calls in libferry.so** | Kept. It knows the owner, and covers wrapper scripts and children. It misses raw system calls and static helpers |

A note is a symbolic link in a hidden directory of `TMPDIR`, named after a hash of the path. So it moves
with the rank, needs no lock or memory, and a second note of one path changes nothing. A log would
grow with every temporary name; a link goes when its file does. On a networked file system nothing is
noted. A name is noted before `rename` makes it, since a freeze may come between any two instructions.

Noted files are judged like open ones, so what collides is refused by name. So are links that the rank
has made, a file that two ranks have written, and more than 4,096 paths. At first that bound also held
where both ends see the same disk. Now the fullest directories are listed in place of their files, and the
destination must see those very directories. Not file systems: a mount can hide a part of one. `__pycache__` and `.cache` are
left behind: every node has its own under the same names, and they would block every drain.

Measured on a busy machine. Appending a byte with `fopen` and `fclose` on a local disk takes 16 to 19 µs
in place of 6. Each file that travels adds 0.3 to 0.7 ms to the freeze, besides its contents: 1.3 to
1.6 s for 4,000 empty ones. Where both ends see the same local disk it is 0.1 ms. Closed files could go
ahead during the pre-copy, and do not yet. Writes by C, C++, Fortran, Python and HDF5 were seen noted.

## What stays behind

Input that a rank opens later, and what a static helper wrote, cannot be told from rubbish, so refusing would
block drains for nothing. Most of it is in the working directory. The source lists that one directory before the
freeze, and the destination names what it lacks. The price is noise: a neighbour's output is named too, though it
may be on its way. Walking subdirectories has no bound, and was left. So was refusing a rank that has emptied its
`TMPDIR`, which would tie it to its node for good.

## Deleted, but not gone

A shared mapping whose name in `/proc` ends in " (deleted)" was copied as memory. But the mark is on the kernel's entry for the name,
and not on the file. A file server's client sets it whenever it has doubted the name, and never clears it. We saw it once in a test in which two ranks make one file
at the same time, presumably for that reason. Renaming the file away and back on the server makes it every time: the move
then committed, and the file stopped at step 1,063 of 1,099.

- `stat` of `/proc/PID/map_files` would give the count of names, but needs a capability of the host's.
- Refusing every such mapping would pin a rank for good after one doubt, and all that map a temporary file and close it.
- Chosen: if the name still leads to the same device and inode, the mark is ignored, for descriptors too. Otherwise a mapping that is
  written and has no descriptor is refused if it is from a file server, or if the rank's notes show another name for it.

A search for the bug's siblings found three more, each with a run that lost data:

- A reader of a file with another name got a copy, on the thought that a reader can lose nothing. But it misses later writes, and a
  writer of the other name was merged into its entry. Readers are now refused too.
- Any path with `/.nfs0` in it passed for NFS's hidden name. That has exactly 24 hexadecimal digits, and the file may have other names.
- bindfs looks a file up by its path even for `fstat`. Once another machine has replaced the file, ferry's own first look gave the old one the
  new one's inode number, and the second look passed it. The number is now read from `/proc` first, and a difference is kept with the process.

The last is half a cure: an `ls` on that node destroys the evidence just as well, and we found no call that asks such a file system about
an open file and not its name. [The limits](../docs/limits.md) list what stays unseen.
It also errs on the safe side. A rank that has reopened the name looks the same, and stays refused; so can one that replaces and maps a file
in the instant of the look. Holding on to the old descriptor would tell them apart, but would also hold its locks.

A half-read listing was tied to its directory by the inode number alone, and the roots of two tmpfs are both 1: the rank saw 681 of 1,500 names.

A file that the rank had only read stays on the node that it left, even if the rank later removes its copy and comes back. We could
take a missing copy for the rank's wish, but a cleaner of `/tmp` looks the same, and ferry would then delete somebody's input.
Refusing the return would bar a rank that never looks again. So the move warns.

A directory that the rank has removed does go on its return, or its next `mkdir` would fail. But the notes also name directories that `mkdir -p`
only found. So it must have been born during the rank's stay, be the same by inode and birth, be empty, and be in no process's
notes, descriptors or working directory. The rank's own note goes only if it removed the directory itself, which tells it from a cleaner. That search is made only when there is such a directory.

A directory that a move makes has mode 700. f20b9ed gave it its own mode back if the directories above had the same bits, and a search for
holes found three at once: a file that arrives with another group, a directory above with another group, and a default ACL. In each a
user who was denied at the source could read the file. We went back to 700.

Nameless files were all made in `TMPDIR`, which is a mount of its own, so `linkat` failed with `EXDEV`. One from `O_TMPFILE` is now made in its
own directory, or the nearest above it, through the new process's mounts. At first that was done wherever the one file fitted, and a rank died at its
next write in a small directory. Now the directory must have 1 GiB to spare, and not be `noexec`. Comparing its room with `TMPDIR`'s made
`linkat` depend on which disk was larger.

## Locks

[locks.md](locks.md) has them.

## Testing

Nodes without a shared file system were tested as mount namespaces. No real NFS or Lustre was; two FUSE
mounts of one directory stand in for them in the test of shared mappings.

## Objects that a rank knows only by id or name

The manual listed System V and POSIX objects among the things that ferry cannot tell. That was true of the kernel, but the preloaded library sees
the calls. A rank that reopened a named semaphore with `O_CREAT` after a move got a new one, and so lost its exclusion from other ranks in silence.

| Object | Now | Why |
|---|---|---|
| `sem_open`, `shm_open` | Noted as written files | They are files in `/dev/shm`, so travel and the refusal for two writers need no new code |
| System V | Noted by id, and refused while it exists | An unprivileged agent cannot choose an id at the destination. `/proc/sysvipc` names a creator only for memory, and no other users |
| A closed POSIX message queue, keyrings | Still not seen | We know no model that uses them |
