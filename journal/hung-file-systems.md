# File systems that hang

A node is often drained because its disk or its mount is failing, and nobody notices a stale mount on an idle spare. A call to such a
file system may never return, and no signal ends it. A move must give up on it, but not on a copy that is only slow.

| Option | Against it |
|---|---|
| A time limit for each step | Steps take hours under `--bandwidth`, or with large files |
| A counter that the code advances, sent with the heartbeat | Every loop that forgets it aborts a healthy move. So does every wait for the other end, a companion or a CPU, unless it is excepted. Each call must also announce its path |
| **Looking at the threads from outside** | It needs `/proc/PID/task/TID/syscall`, and a list of the calls that are mere waits |

## How it works

Four times a second the event loop reads the state and the system call of each thread that does a move's work: the worker, the tracer,
the threads of the streams, and a traced thread that runs ferry's calls. A thread hangs if 80 looks in a row find it asleep with the same
arguments, path and file position. Counting looks makes a pause of the agent harmless. The path comes from the call's arguments.

- Waits for a timer, a stream, a child or another thread do not count. Each end notices its own hang, so the protocol is unchanged.
- A call such as `fsync` may rightly take minutes. It counts as getting on whenever its thread wakes.
- That rule would be wrong for `write`, which wakes five times a second while it waits for a dead disk to clean pages, and for
  calls that NFS repeats. So reads, writes and lookups get no credit for waking.
- `syncfs` sleeps without waking, and needs a number from its caller: see `WorkingAt`.

## What cannot be done

A thread that the kernel holds uninterruptibly, as on a frozen ext4 or in FUSE's flush, cannot be ended. The agent exits without waiting for
it, and the kernel keeps the agent's last thread until the call returns.

The destination's tracer still opens files. It holds only a copy that has never run, which an abort kills from the event loop.
