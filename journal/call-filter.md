# A seccomp filter for code that passes no wrapper

A static program, Go's runtime and a hand-written `syscall` instruction go past ferry's library. [Four attempts](raw-calls.md) had narrowed what they get wrong, and had only reasoned about answering their calls from outside.
This one built that. The rule was that a program which works today gets no `EINTR` that it would not have had under `mpirun`.

## The attempt

In bfa952e5 the keeper installs a filter before the `exec` of a static program, and the owner service answers its `stat`, `chown` and `kill`. The filter takes only calls from below 4 GiB, so no dynamic child's C library is caught.
It worked: `process/groups-of-static-program` and `process/pid-lock-of-static-program` passed. But beside a timer, **757 of 300,000 calls failed with `EINTR`** (`process/static-program-beside-timer`), although the filter had `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`.
d85e1990 removed it. A move would also have had to build the filter anew; as it was, the drain was refused.

## Every mechanism

`tests/trials/call_filter.c` of bfa952e5 lets each `stat` through unchanged, so any difference from the first row is the mechanism's. The ranges are of three runs on Linux 7.3, on a busy machine.
The timer has 1 kHz and no `SA_RESTART`. In the next two columns a child ends after 0.2 s, while `SIGCHLD` has its default action.

| Mechanism | `EINTR` in 200,000 | µs a call | `epoll_wait` of 0.3 s | `write` of 1 MiB to a pipe | Other harm |
|---|---|---|---|---|---|
| None | 0 | 0.8 to 1.0 | Times out | All | |
| User notification | 390 to 437 | 4.3 to 4.8 | Times out | All | |
| With `WAIT_KILLABLE_RECV` | 327 to 543 | 7.4 to 9.6 | Times out | All | |
| With that and `SYNC_WAKE_UP` | 339 to 355 | 5.3 to 7.4 | Times out | All | |
| `SECCOMP_RET_TRACE` | 0 | 9.0 to 9.3 | **`EINTR`** | **64 KiB** | A debugger gets `EPERM` |
| The tracer restarts such calls | 0 | 9.1 to 9.6 | **Takes 0.5 s** | **64 KiB** | Likewise |
| `SECCOMP_RET_TRAP` | 0 | 3.8 to 4.9 | Times out | All | **Killed** if it has blocked its signals, in a handler with a full mask, and after an `exec` |
| The handler keeps `SIGSYS` out of `sigprocmask` | 0 | 3.5 | Times out | All | **Killed** in the last two |

- **Notification.** We expected the flag to leave a small window. It left the count where it was. The wait becomes killable only once the supervisor has taken the call, and a signal that is pending before that ends it at once. No speed of the supervisor closes that.
- **A tracer.** The filtered calls are safe, but the kernel queues even ignored signals for a traced process, and these interrupt calls that no filter has touched. The tracer of a move would be kept out like the debugger.
- **Traps.** Each death can be cured, by also emulating `sigaction`, `sigsuspend`, `ppoll`, `pselect` and `epoll_pwait`, and by planting the handler at each `exec`. That is an emulator of signals inside every static program, and each gap in it kills a job that never moves. It was not built beyond the last row.

With `SA_RESTART`, notifications gave no `EINTR` in any run, and neither did they to a static program of Go 1.26, whose handlers all have that flag.

## Options that were only reasoned about

| Option | Why not |
|---|---|
| Filter only programs whose handlers restart calls | The filter goes in at the `exec`, the handler comes later, and a filter cannot be taken off |
| Filter only calls that are sure to fail today, such as a `chown` to an unmapped group | It still gives `EINTR`, if rarely, and `stat` stays wrong |
| Wrap the handler, and repeat an interrupted call | The signal's frame has `-EINTR` in place of the call's number |
| Force `SA_RESTART`, and let a wrapper turn other calls' restarts into `EINTR` | In a loop, the frame of a restart equals that of a signal just before the instruction |
| After a move, filter all calls from outside the C library | The filter outlasts an `exec`, and the new C library lies elsewhere. So every later program would be filtered whole |

## The filter that stayed

It takes the calls of one instruction, chosen so that `EINTR` cannot show there. "Below 4 GiB" would also have caught a Go program's static C children, which lie at the same addresses.

| Program | Instruction | Why no `EINTR` |
|---|---|---|
| Static Go, with no segment for thread-local storage and so no C library | That of the runtime's `Syscall6`, found by its 14 bytes | All handlers restart calls |
| Static with glibc, at a fixed address | That of `kill` | A true `kill` never gives it. So the service rewrites the nine bytes after the instruction, and the function repeats itself |

- The rewriting needs a moment after the `exec` and before any handler. The filter also takes `set_tid_address`, which the C library calls just then. So a program that executes itself again is rewritten again.
- Go 1.23 and later find a process by `pidfd_open`, and take its `ESRCH` for the end. For a live process outside, the service answers `ENOSYS`, and Go then uses `kill`.
- The first attempt followed names through `/proc/PID/root`, where an absolute link leads back to the host's own root. The service now uses `openat2`. What it cannot follow, and each file with mapped ids, goes on to the kernel.
- A move must know the filter, and only root can read one. The process notes kind and address in its soft `RLIMIT_LOCKS`, which is inherited exactly as a filter is. The destination installs the filter last, since a child would inherit it with no listener of its own.
- Without `WAIT_KILLABLE_RECV` a restart could send a signal twice, so older kernels than 5.19 get no filter.

Without the filter a Go `stat` took 1.6 to 2.4 µs, and with it 56 to 108 µs, in three runs at a load of 65 on 32 cores. Only an ordinary user's Go programs pay that.

[Root's files](bugs/roots-files-shown-as-nobodys.md) cannot share the mechanism. They need a filter in every rank, and the kernel allows a process one listener. That would have left none for this filter, for a twin, or for the program's own.

## More programs

After [the trial of a shared namespace](one-pid-namespace.md), three more kinds of program got the filter. With 14f9e0fc each took a live lock for stale.

| Program | How | Case |
|---|---|---|
| Static with musl | Its `kill` begins by widening both arguments, which the kernel does not need. Those six bytes make room for the repetition | `process/pid-lock-of-musl-program`, `process/musl-kill-beside-timer` |
| Static at a random address | The filter goes in before the address is drawn, so it compares only the place within a page. The service finds the code by the program's file and its entry point | `process/pid-lock-of-static-pie`, `process/static-pie-kill-beside-timer` |
| Dynamic Go from Go's own linker | That linker takes no C code of the program's, so all handlers are Go's. It shows by the lack of `PT_GNU_EH_FRAME`. Only `kill` and `pidfd_open` are answered, so `stat` stays fast | `process/pid-lock-of-dynamic-go-program` |

A child's `kill` may lie at the same place in its page by chance. A static child's is then rewritten too. A dynamic child's is repeated by the library, and `killpg` is not filtered.
What remains is an unknown `kill` at that one place of 4,096, in a child of such a program, beside a handler that does not restart calls. It could get `EINTR`.

A mark in a spare register would let the filter take only rewritten code, at any address. But that needs 19 bytes, where glibc's function has 16 and musl's 13.
Placeholder processes were not tried again. They would hide the `ESRCH` by which the library knows to ask the service.

## What was done without a filter

| What | Now | Case |
|---|---|---|
| Inode numbers through `syscall()`, which libuv uses for `statx` | Translated as in the wrappers. A preloaded library's `stat` that calls `syscall()` is translated only once | `limits/ids-by-raw-call`, `limits/ids-by-each-raw-call` |
| Inode numbers in a static or Go program that runs during a move | Refused as `file-attributes`, if local files travel. Before, only an open file counted | `limits/ids-of-running-static-program` |
| Old pages in a static or Go program that starts after a move | The owner service first drops the pages of each served file that a process of the user has open for writing | `process/old-pages-of-static-program` |
| A Go library in a process that has ended | Noted as it is loaded, so the move is refused as `listing-order` | `process/listing-order-of-ended-go-library`, `process/listing-order-of-opened-go-library` |

The pages are dropped at the program's start and not in the freeze, where every rank on NFS would pay for a scan of the host's descriptors. If such a file's server hangs, that start waits for it. The case has FUSE in place of NFS. `test_a_later_static_program_reads_no_old_page_that_an_outside_writer_keeps` has the kernel's NFS, where 14f9e0fc read the old page.

At first only the freeze found a running static program. A status and a dry run now name a process that has no loader and has not mapped the library (`limits/status-names-running-static-program`). A status may read no file, so Go's dynamic programs still show only in the freeze.

No wrapper can run after a `dlopen`, since the loader goes by the return address. But Go's runtime starts a thread from its constructor, so a thread's first `pthread_create` after its `dlopen` looks at the loaded libraries.
A child of `fork` does not look for its parent, which avoids [the lock that barred an earlier design](raw-calls.md#options-that-lost).

## What is left, and why

The kernel gives such code its answers directly. So each limit needs three things: no setting makes the kernel give the right answer, no interception is harmless, and no refusal can tell the rank from an ordinary one.
The second is the table above. The third is [the argument of the two ranks](raw-calls.md#what-is-left-and-why) that are equal until the move, of which only one later runs such code. Where no move is involved, there is nothing to refuse.

| Limit | Why no setting helps | Case that asserts it |
|---|---|---|
| Other groups, where the filter does not reach | Without privilege a user namespace maps one group, and a kept pid needs that namespace. A privileged keeper would end this, at sites that install one | `process/groups-of-static-program` |
| Processes outside the job | A pid namespace shows no process of its parent | |
| Inode numbers, in instructions and in a static program that starts later | No call chooses an inode's number | `limits/ids-of-later-static-program` |
| The order of a listing, likewise | ext4 orders by a seed of each disk, which only root can set. [An overlay](static-programs.md#the-order-of-a-listing) kept the order and broke `rename` | `process/listing-order-of-later-static-program` |
| Old names, for instructions and a ring's first path | Only root can drop a whole cache, and a user must name each path. No filter sees a ring's requests | |
| Old pages, for those, and beside another user's writer | The first name no file beforehand, and an ordinary user cannot see another's descriptors. Mapped pages cannot be dropped | |
| A start time from `/proc` | No call sets it, and the one offset of a time namespace serves the clock. The C library's streams read by internal calls, so only a filter on `read` would see them | `limits/start-time-by-scanf` |
| Raw guard pages on Linux 6.13 and 6.14 | These kernels neither mark the mapping nor show the page. [Later ones are searched](bugs/guards-on-older-kernels.md). [The loss](harmless-changes.md) is a missing `SIGSEGV` | None, for want of such a kernel |

The filter does not reach a Go program with C code of its own, which may set any handler. Nor does it reach another static program that runs under an inherited filter: a second listener gets `EBUSY`, and the first filter cannot be widened without catching C programs.

A second reader (a model) has checked the proofs in the table. Two parts did not hold. The filter was safe for static Go programs, which now have it. On Linux 6.15 to 6.18 guard pages were a matter of cost, and are now searched for. The filter never answered a listing or a cache, but its `EINTR` does not depend on the call.
