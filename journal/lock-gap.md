# An outsider at a lock that changes hosts

## The problem

No call hands a lock to another host. An exclusive lock therefore passes through a shared one, which left two bugs.
[An outsider could get it for writing](bugs/reader-lets-writer-take-lock.md), within 1 to 23 moves beside a polling reader. And [a reader could hang the job for good](bugs/reader-of-two-files.md).

## Why the gap cannot be closed

Both copies must hold the lock at once, or for an instant neither. Two exclusive locks cannot coexist, so the first way needs a shared one, which any reader can join.
Linux drops a `flock` whose upgrade fails, and a write-only descriptor cannot hold a POSIX read lock. [Four other handovers](bugs/stranger-holds-up-moving-lock.md) each lost to a reader 100 times in 100.

## What ferry does

To take a lock, a process must have the file open. So the source looks for such a process in the freeze, with the scan that it already makes for named pipes.

| Option | Verdict |
|---|---|
| Refuse every rank with such a lock | It would bar HDF5, which takes a `flock` on every output |
| Refuse only for an outsider that waits in the kernel | That was the rule, and a poller never waits |
| **Refuse while an outsider has the file open** | Chosen. It is tried again, so a brief `cat` only delays the move. `tail -f` needs `--accept lock-gap` |
| Look at the destination too | Each arriving rank would scan all of `/proc` in its freeze, and other machines stay unseen anyway |

A POSIX lock on a descriptor that can read is never free, and is not refused. Nor is a lock on a file that travels.
The job's own ranks do not count, since stand-in nodes have them on the same host and the fence holds those back. At first no rank counted, which missed those of another job.
They are now told apart by the link that already keeps signals within a job (`state/other-job-has-locked-file-open`). At first it held the job's first pid and its size, which missed one job in 15,000 of equal size. It now holds the job's id.

**The limit.** Take two runs, in one of which an outsider on another machine, or one that first opens the file after the look, tries the lock in the gap. They are equal at the source until the commit.
To refuse that run is to refuse both. An ordinary user may not read another user's descriptors, so the same holds for those.
The two `test_limit_` tests of `test_lock_gap.py` show it.
A second reader (a model) has checked this proof. An outsider at the destination could be seen too, but one on a third machine could not.

## The deadline

After the commit the rank cannot go back, and must not run without its lock. A reader that waits for the job never leaves, and cannot be told from one that reads for long. So the only end is to stop the job.
The wait lasts as long as the job would wait for a silent node, 15 minutes by default. A user who sets a short node timeout has said nothing about readers, and two tests already demand that a job outlasts a reader of four such timeouts.
So a timeout under 15 minutes counts ten times, up to 15 minutes. A reader that needs longer now ends a job that used to survive it; the error names the file.
