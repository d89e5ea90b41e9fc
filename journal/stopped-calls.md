# What a stopped thread was doing

## The problem

Six bugs had one cause: ferry guessed the state of a stopped system call, and mended it on one path only. See
[second-stop-in-restart](bugs/second-stop-in-restart.md), [datagrams-joined](bugs/datagrams-joined.md), [more-calls-cut-short](bugs/more-calls-cut-short.md),
[failed-stop-cuts-write](bugs/failed-stop-cuts-write.md), [mask-of-call-lifted](bugs/mask-of-call-lifted.md) and [trampoline-overruns-stack](bugs/trampoline-overruns-stack.md).

## The design

`call_state` reads the registers. The `syscall` instruction leaves the address after it in `rcx`, and that tells what `orig_rax` cannot.

| State | Shown by | Then |
|---|---|---|
| Outside | No call, or `rcx` is not `rip`, as at a handler's start | Nothing |
| Rewound | `rcx` is `rip` + 2 | It is put back into its call |
| Interrupted | A code for a restart, or `EINTR` | It is restarted, with its mask and the time left |
| Returning | Any other result | A table of transfers and the descriptor's kind tell what it still owes |

A blocking write owes all on a pipe, a terminal or a stream socket. A read of a stream owes all with `MSG_WAITALL`, and otherwise its low-water mark.
A message is always whole. On any other descriptor the result stands. Where the rest cannot be told, as in a wait for several completions, the stop waits, and then refuses.

## Where the record lives

None of the losing options was built.

| Option | Why not |
|---|---|
| On the stack, with only a fixed record | A goroutine or a coroutine may have no room even for that |
| One record for each thread | A handler can interrupt a continued call, and be stopped in a call of its own |
| In the stub | It does not move, and a failed stop may be unable to map it |
| **A mapping of its own, with a register that points to the record** | Chosen. It moves as plain memory, and the preloaded library maps it at the start. 24 bytes [stay on the stack](bugs/trampoline-overruns-stack.md), for garbage collectors |

## The test

`stopped_calls.c` has a thread in each of 13 transfers on each of up to five kinds of descriptor, untouched and partly done, and in five waits with a mask.
It runs under a move, a pre-copy, an aborted move and a dry run, and with stops in quick succession. Its first run found a wrong guess about `recvmmsg`.

## Control messages

When a stop ends a receive on a Unix socket that has some of its bytes, the kernel drops the sender's credentials, and overwrites `msg_controllen`. The tracer [reads that length before the stop](bugs/descriptor-within-awaited-bytes.md).

| The call | Then |
|---|---|
| Sleeps in `recvmsg`, and the socket does not tell of senders | It is continued, with its room for descriptors |
| Sleeps in `recvmsg` with `SO_PASSCRED` or its kin, or in `recvmmsg` with room for control messages | The stop waits 5 s for its end, and then refuses. Nothing shows whether it has any bytes yet |
| Was not seen before the stop | It returns short, as after Ctrl-Z, and the descriptors stay in the socket |

To wait for every `MSG_WAITALL` on a Unix socket is simpler, and would refuse programs that lose nothing today.
We had taken the last row for an instant. But `/proc/PID/syscall` shows no call of a running thread, so it lasts as long as the call copies.
The room cannot be recovered afterwards, and a guess could overrun the program's buffer. `recvmmsg` had been overlooked: its rest never had room, so it lost descriptors even when asleep.
A second reader (a model) has checked this limit: a short return is what a stop by Ctrl-Z gives too, and no byte or descriptor is lost.

## What is left

- `splice` and `vmsplice` can return early, as they do whenever their pipe is short.
- The timeout of a socket starts again for a send and for a plain `read`.
