# A socket lost its options, and its unread error changed

**How it showed.** With `--accept connections`, a UDP socket had the default `IP_TTL`, `IP_TOS` and `IP_MULTICAST_TTL` after a move. Even without it, an unread
`ECONNREFUSED` became `ECONNRESET`. A review found both.

**Cause.** ferry kept a list of twelve options, and three for a socket pair. It took every unread error for a reset.

**Fix.** There is no list. The source reads every option's number, sets those that differ on a new socket, and refuses the rank if that fails. Filters and multicast groups cannot
be read, but show as memory in `SO_MEMINFO`, and are refused. A TCP socket, whose connection ends anyway, keeps what a closed socket can be given.

No call reads an error without taking it from the program, and the move may abort. TCP's counters prove a refusal, and a reset before any data. Any other unread error needs `--accept connections`.

**Cost.** About 200 system calls for each Unix socket. A connection that was reset after some data, and whose error is unread, no longer moves unasked: that error can be `EPIPE`.

**Tests.** `Sockets.KeepTheirOptions`, `Sockets.WhatCannotBeReadIsRefused` and `Connections.AnUnreadErrorIsKeptOrRefused`.
