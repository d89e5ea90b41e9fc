# A move changed three kinds of queued data

**Symptom.** Datagrams behind an empty one vanished if their sender had closed. An urgent byte joined its stream. A pipe's packets were joined if its writing end was closed.

**Cause.** `FIONREAD` tells only the first datagram's size. Nothing asked for urgent data. Only a pipe's writing end has the flag for packets.

**Fix.** Each is found, by a peek, by `POLLPRI` and by a short read of a copy, and refuses the move by name. No attempt was made to carry them.

**Cost.** Those ranks cannot move until they have read the data.

**Test.** `state/datagrams-lost-behind-empty`, `state/urgent-byte-joins-stream` and `state/packets-of-pipe-joined`.

**Found by.** An independent tester (a model).
