# Open: three questions about a descriptor have another answer after a move

**Symptom.** `F_GETFL` lacks `O_NOFOLLOW`, `O_DIRECTORY` or `O_TMPFILE`. `linkat` names a file that was opened with `O_TMPFILE` and `O_EXCL`. A Unix connection within the rank
has no names, and `SO_PEERCRED` shows the agent.

**Cause.** The destination's agent opens each file anew through `/proc`, where `O_NOFOLLOW` would fail, and makes a connection as a socket pair. No call sets those flags later, or shows `O_EXCL`.

**Fix.** None was tried. The wrappers of `open` and `fcntl` could record the flags, and the rebuilt process could connect to its own socket. A refusal would bar common programs that never ask:
`tmpfile` uses `O_EXCL`, and Python's `multiprocessing` makes such connections.

**Cost.** None.

**Test.** `limits/flags-of-open-file`, `limits/exclusive-nameless-file` and `limits/name-of-unix-peer` are expected to fail.
