# A freeze cut `pwritev2`, `sendmmsg`, `recvmmsg` and reads with `SO_RCVLOWAT` short

**Symptom.** They gave 219,264 of 1,048,576 bytes, 93 of 1,000 messages, 1 of 4 messages and 1 of 16 bytes.

**Cause.** The list of transfers lacked them.

**Fix.** They are in the table. A message that is partly done is finished first, and its length is stored. A send goes on with `MSG_NOSIGNAL`, since one that has begun raises no `SIGPIPE`.

The first attempt continued `recvmmsg` only if the socket's error showed the interruption. The test machine's kernel does not store it there, and the table caught that.

**Cost.** A read with a low-water mark returns exactly at that mark, although more may have come. A thread that sleeps for 5 s in `io_getevents` for several events refuses the move.

**Test.** `state/calls-cut-short`, and the table in `tests/programs/state/stopped_calls.c`.

**Found by.** An independent tester (a model).
