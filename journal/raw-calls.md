# Static programs and raw calls: a fourth attempt

[The third attempt](static-programs.md#what-is-left) left a list of code that passes no wrapper. Six of its items can be told from what the kernel or the program's file shows.
Each got a case first, and each case gave a wrong result with status 0.

| What | Now | Case in `process/` |
|---|---|---|
| A dynamic program built by Go | Counts as static, by the note of Go's linker | `listing-order-of-go-program` |
| A library built by Go | The destination looks for that note in each mapped library. It does so only if the cache may be outdated or local files have been copied | `old-cache-of-go-library` |
| A program that may be executed but not read | Counts as static | `listing-order-of-unreadable-program` |
| An io_uring that names files | Refuses the move with `old-pages` | `old-cache-of-io-uring` |
| Groups and ACLs through `syscall()` | The owner service answers, as for the wrappers. The case has no ACL | `groups-by-syscall` |
| `ld.so.cache`, `$LIB` and `$PLATFORM` | Revalidated, with each usual value of a token | `old-cache-of-loaders-other-paths` |

Reading the code for the last row showed a gap that no list had: `dlopen` revalidated the library that it was given, but not those that this one needs. It now shares the search that comes before an `exec`.

The cases build a C file with Go's note, so that the tests need no Go. By hand, the check found the note in what Go 1.26 had linked itself, had linked by gcc, as PIE, and as a stripped library.
It found none in 2,025 files of Debian's `/usr/bin` and library directory. It misses a program linked with `-ldflags=-buildid=`, which has no note.

## Options that lost

| Option | Why not |
|---|---|
| Refuse a ring whose counter shows any request | libuv sends its `epoll_ctl` calls through a ring, so that would bar Julia wherever NFS is mounted. Requests stay in their slots, so ferry reads their kinds instead |
| Count every file with a `syscall` instruction as static | libgomp has such instructions, for its futexes |
| Note a Go library when its process exits | Listing the libraries takes the loader's lock, which a child of `fork` can find taken for ever |

## What is left, and why

Two things can be proved, and a third is a choice.

**No refusal can end the rest without barring ordinary jobs.** Take two ranks that are equal up to the move. Afterwards one reads a file that tells it to start a static program, or to run a `syscall`
instruction, and the other does not. A drain sees the same state in both, so it refuses both or neither. The second is an ordinary job. This covers the outdated cache for hand-written instructions and a ring's first path,
and the order for a program that first runs after the move.

**No setting of the namespace can show the other groups.** To restore a pid takes a capability, which an ordinary user has only in a user namespace. Without `CAP_SETGID` outside it, `gid_map` takes one line,
with the writer's own group (user_namespaces(7); [tried](static-programs.md#groups)). The kernel shows each unmapped group as 65534, and gives `EINVAL` for it.

**So only answering each call from outside would do,** by a seccomp filter or a tracer. That needs no privilege, so the rest is not impossible. It was [built later, and removed](call-filter.md). These were the doubts beforehand:

- For instructions in a dynamic program, nothing tells which rank needs it. Every rank would pay for it, at each call that names a file.
- A filter needs `no_new_privs`, is inherited, and cannot be taken off. A static wrapper would pass it to the whole rank, and each move would have to build it and its listener anew.
- A tracer excludes the user's debugger, and the tracer of the next move.
