# Static programs and raw calls: a third attempt

Three wrong results had outlasted [two attempts](rare-wrong-results.md#what-is-left-and-why): a file server's outdated cache, the order of a listing on ext4, and an ordinary user's groups.
All come from code that passes no wrapper. The earlier attempts treated all such code as invisible. But most of it enters by a call that the library can see:
a static program and the loader by an `exec`, and a raw call in C by `syscall()`.

So the library now reads each program before its `exec`, and follows `#!` as the kernel does. It also wraps `fexecve`, `execveat` and `syscall`. The keeper reads a rank's first program.
On a busy machine, 500 runs of `/bin/true` in a rank took 0.97, 0.77 and 0.82 s before, and in turn with those 0.91, 0.94 and 1.10 s after.

## The outdated cache

| Option | |
|---|---|
| **Wrap `syscall()`** | Kept. Its paths are revalidated like any other. The library's own calls are told by their return address |
| **Before an `exec` in that minute, revalidate wherever the loader may look** | Kept. It reads `DT_NEEDED` and the run paths, and follows every candidate, so it need not know which the loader prefers |
| **Drop the pages of the files that the rank has written** | Kept. It costs an open for each in the freeze, which was not measured on NFS |
| `LD_AUDIT` in that minute, whose `la_objsearch` names each path | Not built. It is exact, but [a library with large thread-local arrays then needs a restart](common-cpu.md) |
| Syscall user dispatch in that minute | Tried in a small program. It needs no privilege and can be turned off. But the first call of a thread that has blocked its signals killed the process with SIGSYS |
| Wait before the freeze, or refuse unless the destination's mount has been idle for a minute | Only reasoned about. The rank goes on changing names during the wait, and any process at the destination fills the cache again. The move's own preparation does |

## The order of a listing

| Option | |
|---|---|
| An overlay of the store on a tmpfs that has the same names, made in the source's order | Tried with 50 names on two ext4 disks. The plain copy had another order, and **the overlay had the source's**, since the lowest layer decides it. But `rename` of a directory then failed with `EXDEV`, and a removal left a whiteout in the store. The kernel refused `redirect_dir` beside `userxattr`, which an ordinary user needs. That would harm ordinary programs |
| Look for the number of `getdents` in the static program's code | Not built. It is a guess in both directions |
| **Refuse, if the rank has run a static program or `getdents`, and some copy truly lists otherwise** | Kept, as `listing-order`. Only such a rank pays for the comparison |
| Stop the job at a first static program after the move | Not built. A drain that has succeeded would end a healthy job at its last `rclone`. The rank's end gives a warning instead, which is no fix |

The refusal is wider than the fault: a static helper that lists nothing bars the move too. Three cases and the generated test had to gain the option.

## Groups

| Option | |
|---|---|
| Map the other groups | Tried again, as a user in groups 50 and 100. `gid_map` took `50 50 1`, and gave `EPERM` for both groups, and for 100 alone |
| Make the `exec` fail | A script goes on, and ends with 0 |
| Warn at each launch | Nearly every user has several groups, and few have a static program |
| Stop the job before the static program starts | Built in 520f7a14, as `--accept static-groups`, and removed on review ("image: let a static program start whatever its user's groups"). It also stops the programs that ask for no group, which are nearly all, and the program may be the copy tool in a nine-day job's last step. `mpirun` keeps that job. What it prevents is mostly a `chown` that fails aloud. So the entry stays open |

## A wrong guess

We took it that ordinary dynamic programs start no static ones. `strace` showed that Python's `ctypes.util.find_library` runs `/sbin/ldconfig -p`, which is static. `ldd` runs the loader, which has no `PT_INTERP` either.
Both are exempt, by their inodes.

## What is left

[A fourth attempt](raw-calls.md) has since narrowed this list.

- A dynamic program's own `syscall` instructions, and io_uring. Only a filter or a tracer could see them.
- `syscall()` does not ask the owner service, so it still sees 65534.
- A program that may be executed but not read, and the loader's directories from `ld.so.cache`, `$LIB` and `$PLATFORM`.
- Old pages of a file that the rank has only read, for code that passes no wrapper.
- The order for a static program that first runs after the move.
