# The gate

## The problem

A drain in waves leaves a group on two nodes for about ten seconds. One rank may write a local file and tell its mate by MPI, which must then find it.
Wrappers of the C library do not see static programs or hand-written calls, so the kernel has to stop the call. An ordinary user must be able to set that up,
on a running process, and take it off again. And a rank's library polls its sockets up to a million times a second, which must not become slow.

## What stops a call

| Design | Exact | Comes off | Verdict |
|---|---|---|---|
| A seccomp filter with a listener, added for the drain | A signal ends the wait with `EINTR`, which `open` on a disk never gives | Never, and a rank with a filter moves only as root | Not built |
| fanotify's permission events | It sees no `stat`, rename or lock | Yes | Needs root. Not built |
| Syscall user dispatch alone, with a selector that the library clears, as in the first trial | No; see below | Yes | Needs Linux 6.4 |
| `PTRACE_SYSCALL` alone | Yes | Yes | Works on Linux 5.14. Every poll stops twice |
| **`PTRACE_SYSCALL`, and dispatch between calls to exempt one instruction** | Yes | Yes | Chosen. Without dispatch it is the row above, with the same code |

Dispatch alone looked sufficient, and is not. It works by forcing a `SIGSYS`. If the thread blocks that signal, as every background thread and many handlers do, the kernel
unblocks it and resets its handler before the tracer hears of it. The old values are then gone. So a thread gets the exemption only while it is known not to block the signal:
the gate reads the mask after each call, and takes the exemption away when it delivers any signal.

A selector would also have exempted whatever runs while it is clear, such as a handler or a user's reduction. One exempt instruction has no such window, needs no storage for each thread, and needs no message:
the gate knows the instruction by the eight bytes after it.

## What it costs

These trials are rough. They ran on four CPUs of a machine with a load above 100, as an ordinary user. Two ranks exchanged 1 KiB over TCP, with the drain held between two waves. Each figure is one run's median, in µs.

| | No gate | The chosen gate | `PTRACE_SYSCALL` alone |
|---|---|---|---|
| One exchange | 13, 16, 13 | 103, 21, 21 | 198, 329, 168 |
| `getppid`, which passes | 0.25 | 113, 105, 77 | 44, 52, 48 |
| `access` on a shared file system | 1.0 | 3,553, 1,878, 1,335 | 1,941, 476, 719 |

The run with 103 µs was not explained. A path is dear because its lookup starts a thread, which had to wait for a CPU.
A rank that sends 40,000 messages a second would run several times slower under `PTRACE_SYSCALL` alone, for the whole length of the waves. So ferry does not choose waves behind such a gate by itself.
Ranks that talk over RDMA make far fewer calls, and might still gain. That was not measured.

MPICH 5 is a miss. It calls the C library's `sched_yield` in its own loop of waiting, about four times in each exchange, and that instruction is not exempt. An exchange took 456, 429 and 333 µs behind the gate, and 13 without,
at a load of about 50. Intel MPI and Open MPI 4 and 5 make no such call by default. The kernel exempts only one range of addresses, so there are two remedies, of which neither was built.
A wrapper of `sched_yield` would be one more wrapper of the C library. Or the library could make its own calls through the instruction in the C library's `sched_yield`, which would make every profile lie.

So `auto` now tries the closed gates for 0.1 s before the first wave, and counts each rank's yields. A rank that waits for a slower one loses nothing by yielding, so the rank with the fewest decides.
Over 200, which is about a fifth of the time, the group moves with one commit. The limit is computed from the table above, and was not tuned. In two rough runs of a program that only exchanges short messages, on a busy machine, it refused both drains of one run and neither of the other. So it may avoid the loss, but such a job does not get the gain of waves.
MPICH's `MPIR_CVAR_POLLS_BEFORE_YIELD` is 1,000 by default, so it is not what governs a yield in each poll.

LAMMPS, with its log and a dump open on the node's disk, ran for three seconds between two waves without a held call.

## Three seconds on a full node

Gated waves [lost 3 s more](where-a-drain-goes.md) on the row `full` than waves without a gate. Trial builds (4b37585c and b682d5b9, with `bench/gate-trial`) counted the source's stops by thread and call,
and read how long its tracers had waited for a CPU. Each figure is one drain as an ordinary user. In all rows the library's sleeps, locks and packets already use the exempt instruction.
The host was busy in the first three rows, so their losses can be compared only with each other.

| Form | Stops | Tracers' wait, s | Lost, s |
|---|---|---|---|
| Busy host: the service thread blocks all signals, as before | 42,837 | 6.8 | 7.54 |
| Busy host: it leaves `SIGSYS` unblocked | 12,354 | 1.0 | 6.72; 6.95 as root |
| Busy host: each tracer also has its rank's affinity | 14,009 | 1.3 | 8.16 |
| `SIGSYS` is unblocked | 19,401 | 1.1 | 4.30 |
| **The return to the home CPU is exempt too** | 5,667, 5,223 | 0.6, 0.5 | 3.21, 2.85; 2.44 as root |
| A gate that closes and opens, but traces nothing | | | 2.30, 2.71 |
| `--independent-ranks` | | | 2.90, 2.66 |

There were two causes, and both were in ferry's library.

- The service thread blocked `SIGSYS`, so it never had the exemption. It made about 3,600 rounds of `recvmsg`, `epoll_wait` and `ppoll`, and stopped twice in each call, in the first two with the engine's lock held.
- A rank that the kernel has moved [returns to its home CPU](slices.md), with seven calls that all stopped. That happened 350 to 780 times in a drain. Each stop is a sleep after which the kernel may place the rank elsewhere, so the returns probably caused each other.

The second remedy gains about 1.3 s by itself. The first was not timed alone on a quiet host, nor was the second without it. The stops that remain are mostly `epoll_ctl`, `close`, `munmap` and `shutdown`, which fits the links that each wave closes.

The trial's return blocked no signals. The product blocks all but `SIGSYS`, and afterwards unblocks only those that it has blocked. To restore the whole mask could keep a signal blocked for ever that the gate had only put off.
Two narrow differences remain. A `SIGSYS` sent to a rank can go to its service thread, even if the program blocks it. And if the gate opens within the return, a handler that it had put off runs with the single CPU as its affinity.

The first suspects were wrong. Only rank 0 looks for the stop file and writes the step times, and it does not move. Closing the gates and carrying the local files cost nothing that these runs show.
The row with the tracers' affinity shows nothing either, since these ranks are not pinned.

## What passes

The first plan judged each use of a descriptor. That needs a table of who has which file, at both nodes, kept current. It is smaller to check once, when all gates are closed, that no written file has two ranks,
and then to let no call pass that finds a local file by name. `read` and `write` then need no look at all.

Reading an unwritten local file by name would be harmless too. But the gate at the destination would have to know every file that a rank at the source writes. A program that does so loses the rest of its waves, and no more.

Paths on NFS were to pass. They do not: a client caches the absence of a name, and keeps unflushed writes to itself, so two ranks on two clients see what two ranks on one never do.
A job that opens a file on NFS during its waves therefore gets a plain copy of the rest. Descriptors that it already has do pass.

`fork`, `exec` and new threads are held, although they touch no file. The set of threads is then fixed while the gate is closed, and no rank can gain a new obstacle to its move.

## One tracer

The kernel allows one tracer for each thread, and each freeze used to start its own. To detach the gate and attach the freeze would let a held thread run in between. So the gate keeps the tracer's thread, and
`Tracee` takes threads from the gate where it would attach, and gives them back where it would detach. Pre-copy's short stops, an abort and the arrival at the destination are then gated with no code of their own.

## Ranks that are held on both nodes

Ranks run the same program, so what holds one usually holds all. If that place is also an obstacle to a move, neither half can move. A second reader (a model) had all ranks do the same thing between two waves.

| All ranks | Before | Now |
|---|---|---|
| Walk a local tree with `fts` | The job and the drain hung | `fts_open` first makes a call that any gate holds. A rank cannot arrive in a walk, so the way back is always free of one |
| Call `MPI_Win_allocate` | The library's own thread was held at `/proc/self/fd/N`, with its lock. The job stalled for 5 s and the first wave came back; with two ranks on each node, neither half could have moved | That passes for a memfd |
| Open an RDMA device after their arrival | By reading, the library was held with its lock at `open("/", O_PATH)` or `socketpair` | Both pass. This was not run over RDMA |
| End, abort, call `system` or `dlopen`, use MPI-IO, a shared window, `glob` or `nftw` | The rest followed at once, or the job ended as it should | The same |

No list of such places can be known to be whole, so the way back now has an end. After 300 failures while a rank is held, the job ends with 125, unless Ctrl-Z has stopped it.
Opening the gates instead would give wrong answers. Trying forward and back in turn was rejected on paper, since a late recall could cross the forward move and swap the halves.

One wrong answer was found. The working directory belonged to root, with mode 1777, and each node had a readable file of a third user under the same name.
After the way back to the first node, the returned rank saw a made-up inode number for that file, and its mate saw the real one. From a store the numbers agreed.
The rank had kept a number for the other node's file of that name, although it had never looked at it. A returning rank now keeps its own numbers only for what a move can make anew: its open files, its sockets and its scratch files.

## The tests

`tests/system/test_gate.py` has ranks that write, read, rename, lock and list each other's files, and connect to each other's socket, between two waves. Without the gate the reader misses the file.
Each of three safeguards was also taken out in turn: the look at the signal mask, the repair of `EINTR`, and the hold in the interrupted state. Each time exactly one of the `ClosedGate` unit tests failed.

## Wrong guesses

- Tracing was thought to be invisible. But the kernel discards an ignored signal early only for a thread that is not traced. A `SIGWINCH` or `SIGCHLD` thus ends a gated `epoll_wait` with `EINTR`.
  The first answer was to hold such a thread. That could have held the library's own thread, without which the rank cannot flush. The gate now repairs the call at once, with the code that a freeze uses.
- A thread that sleeps in `flock` when the gate closes was first rewound like a new call. A signal that came while it was held would then have run its handler before the call, and not ended it. It is now held in the interrupted state.
- A held thread was thought to keep nobody else waiting. But a handler that opens a checkpoint file may have interrupted the library, whose lock it then keeps. In two of four trials the rank could not flush, and after 5 s its mate had to come back.
  With such a rank on each node, neither could have moved. The gate now blocks a signal that comes between calls, and unblocks it before the thread's next call or stop. None of eight further trials stalled. A signal that interrupts a call still runs at once, which leaves the few calls that the library makes under its lock without the exemption.
- A test with a timer of 2 ms failed in every run, and the gate was blamed. The fault was [older, and in every stop](bugs/stop-under-quick-timer.md).

## The remedy for the three seconds was removed

The remedy of e21f057c, which 99e9004e has whole, failed six older tests. So 60519ffc removed it, and `auto` took no gated waves until the next section's remedy.

- `test_state_survives[every_signal_pending]` ended with 159. A program that blocks `SIGSYS` and has one pending was killed, since the service thread took it. That is a real fault, in jobs that never move too.
- Five runs of the test program `waiting` counted no sleeps. The likely cause is that the library's `ppoll` no longer went through the C library, where the program counts it.

The gain was real: 2.8 s for a user and 2.7 s for root, against 9.1 and 4.3 with 0.3.0.

## The service thread passes unseen

| Way to spare the service thread its stops | Verdict |
|---|---|
| It never blocks `SIGSYS` | Removed; see above |
| The tracer unblocks `SIGSYS` in it while the gate is closed, and puts a real one back | On paper only. While the tracer has the signal, it is pending nowhere, so the program's `sigpending` or `sigtimedwait` would miss it |
| The tracer knows the thread by its name | On paper only. A program may be called `ferry` too, and its calls would then pass |
| **The tracer stops following a thread that calls `ppoll` through the exempt instruction** | Built in c1d5a7d1. No mask changes, and it needs no Linux 6.4 |

That thread runs none of the program's code. What it opens, such as a window's memfd or an RDMA device, had to pass already, since it holds the engine's lock. The program's threads sleep through the C library as before, so `waiting` is unchanged.
The return to the home CPU now blocks `SIGSYS` too. The first remedy had feared that without need: the kernel forces the signal only for a call that is not exempt, and the return makes none.
One narrow difference remains. If the gate opens within the microseconds of a return, a handler that it had put off runs with the single CPU as its affinity.

In turns on `full`, an ordinary user's drain lost 3.72, 3.33 and 2.81 s with 99e9004e, and 2.95, 2.68 and 2.95 s with c1d5a7d1. The host was busy in the first two runs of the former, so the two count as equal.
With the service thread followed again, its unit test fails. With `SIGSYS` unblocked in it as well, `test_a_blocked_sigsys_stays_pending_until_the_program_takes_it` fails.

## A lookup that a rename elsewhere spoils

A second reader (a model) saw the gate hold one call in 200 on a path in `/sys`, on a busy machine. That ended the waves, and cost only time. `openat2` with `RESOLVE_IN_ROOT` fails with `EAGAIN` at a `..`
if anything on the host is renamed or mounted meanwhile, and the gate took each failure for a local path. It now tries up to 100 times.
The cause is inferred. `LetsAPathWithDotsPassWhileAnotherFileIsRenamed` also passed in its one run without the repeats, so it does not prove the remedy.
