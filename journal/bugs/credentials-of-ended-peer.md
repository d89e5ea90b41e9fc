# `SO_PEERCRED` showed another process after a move, if the first had ended

**Symptom.** As the title says. A connection that was made after the move showed the process that held the listening socket, and not the one that had called `listen`.

**Cause.** The source knew only the pids of live processes, and the destination made the sockets after it had ended the zombies. Each listener was bound by its holder.

**Fix.** The frozen process asks for the pid itself. The destination makes all sockets, listeners too, before it ends the zombies. For a pid that is gone it starts a process with that pid,
lets it make the socket, and ends it.

**Cost.** One batch of system calls in the freeze for each socket, and a process for each such pid; not measured. The image has a new field.

**Test.** `limits/credentials-of-ended-peer` and `limits/credentials-of-reaped-peer`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
