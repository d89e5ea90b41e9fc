# A standing agent used freed memory when it refused a caller

**Symptom.** An agent that had just been restarted died of SIGSEGV when the launcher asked it for a job's files. It happened in ten random jobs. A caller with only the job's ticket reached the same code.

**Cause.** `Connection` told that its owner had dropped it by `use_count() == 1`. In the first read it held a second reference of its own, so it went on to the next frame. The daemon's handler held an iterator to the list node that it had just erased, and erased it again.

**Fix.** `Connection::close()` clears both handlers. The owners' references have a count of their own, whose end calls `close()`, so no owner can forget it. That also covers the mesh and the commands, which drop connections within handlers too. The daemon's handlers hold a weak reference and no iterator. An explicit call at each owner was the other choice; the mesh alone drops connections in six places.

**Cost.** One more allocation for each connection.

**Test.** `records/restarted-agent-is-asked-for-files`, and `DaemonCallers`, which sends several frames in one piece, with the key and with the ticket, and also runs under AddressSanitizer.

**Found by.** An independent tester (a model).
