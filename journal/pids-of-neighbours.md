# A neighbour's pid, for `ps` and for programs without the library

With [one space of pids for a node](pids-of-a-node.md), `kill` finds a neighbour. But a live owner's lock file still looked stale to `ps -p`, which lists `/proc`, and to programs that lack ferry's library.
Two tests showed it, and `process/pid-lock-of-static-program` now does too. Any design must still let a rank move alone, since a drain in waves will move a group's ranks at different times.

## Options

| Option | Found | |
|---|---|---|
| One pid namespace for each group | It passed the case, but a rank that had moved alone could not always return | [Built and removed](one-pid-namespace.md) |
| A placeholder in each rank's namespace for each of the node's processes | Tried in a small program. `kill` finds one, and it takes 0.2 ms to make. The host had 1,176 processes, and took 1.7 ms to list | No. A process that is newer than the last look seems dead, a signal reaches only the placeholder, and 192 ranks would need 36,672 for each other alone |
| A seccomp filter on `kill` | Built, and it passed the case | Not for all programs, since it gives `EINTR`. [Kept where that cannot show](call-filter.md#the-filter-that-stayed) |
| A filter that calls every foreign pid alive | Only reasoned about | No. A dead owner's lock would never be broken |
| **The library lists the node's processes** | | Kept |
| **Root takes a program's group before its `exec`** | | Kept |

## The listing

When `readdir` meets the rank's process 1, it reads `/proc` whole and adds what the owner service lists. That replaced the special case for the keeper's second id.

- A rank's processes are also the host's, under other pids. They are left out there, or a rank would find each child twice.
- So is a process whose parent's pid means one of the rank's own. psutil's `children()` would return that stranger, and its caller might kill it. The kernel's threads are left out too, since their parent 2 is the keeper's id in a rank. We first told them by that parent, which hid ordinary processes in a container.
- The service looked for a process by a search of all the host's. `ps` reads four files of each, so that would be quadratic. The service now remembers where its last listing found each, and checks that by the start time.
  That was not enough: on a busy host with 1,000 to 1,700 processes, `ps -e` took 16 to 30 s. Nine tenths went to searches for processes that had ended since the listing, at 20 ms each.
  A search now skips the processes that an earlier one has found to be no keeper. With 700 processes it then took 0.25 to 0.36 s in three runs, and 0.17 s outside a rank.
- A listed process's other entries, such as `cwd`, give `EACCES`. psutil takes `ENOENT` there for an error.

We had checked only Debian's procps 4.0.2. `strace` showed that a newer one opens `/proc/PID` and then its files by `openat`. The true directory would bar a move while it is open, so the library gives an empty memfd whose name has the pid.

## Set-group-ID programs

In an ordinary user's namespace the kernel ignores the bit, so these always had the library. In a rank of root's the `exec` changes the group, and the loader then preloads nothing.

| Option | Why not |
|---|---|
| `/etc/ld.so.preload` in the rank's mounts | It needs an overlay on `/etc`, and would load ferry into set-user-ID programs that other users start |
| Mount everything `nosuid` | The program would lose its group |
| Run it by `ld.so` | It would have another name and `/proc/self/exe` |
| Change the group in the wrapper | `posix_spawn` has no hook in the child, and its caller must keep its groups |
| **Execute the keeper, which takes the group and executes the program** | Kept. The library's constructor gives the real group back |

The program then has its usual ids, but not the loader's secure mode. That mode guards a program against its caller, who here is root.

## What is left

**A program without the filter takes a neighbour for dead.** Since the filter [was widened](call-filter.md#more-programs), that is a Go program with C code of its own or at a random address, a static one whose `kill` has other code, or one that is set-user-ID to another user.
[A namespace for each group](one-pid-namespace.md) ends that beside another rank, but its trial broke moves. It does nothing for the lock of a process outside the job, which [stays a limit](call-filter.md#what-is-left-and-why).

**A lock across a move is a limit.** A pid names a process on one host. The outsider asks its own kernel, where the rank's process has ended, and ferry cannot leave a stand-in there, since a drained node may lose power.
For the same reason the rank cannot ask that node about the outsider. No refusal can find such locks: a lock file is a file with a number in it, and the outsider may first write it after the move.
`test_a_rank_and_a_process_that_it_has_left_take_each_other_for_dead` asserts both directions.

A second reader (a model) has checked this proof, and found no gap.
