# A twin's reads show in inotify, and break a write lease

**Symptom.** A process that watches a file sees an open that no rank has made. One that holds a write lease on it is told to give that up.

**Cause.** The destination opens the files that a twin asks for.

**Fix.** None. Only `/proc/locks` shows another process's lease without breaking it. Three readings on a busy machine took 33, 133 and 226 ms, and each holds up the node's lock calls. A twin would pay that at each open, and would
still break a lease that is taken just after the reading. `O_NONBLOCK` was tried, also with `O_NOATIME` and with no access mode: the open fails, but has already broken the lease. `O_PATH` keeps the lease and cannot read.
No flag of `open` hides it from inotify. To give twins no files at all would end both, and would leave them of no use to a rank that reads any.
`--method pre-copy` starts no twin. With any method, the comparison of local directories reads files in the same way, and waits for the holder of a lease.

**Cost.** None.

**Test.** `test_a_twins_read_shows_as_any_readers_would_and_changes_nothing`. This is [a limit](../harmless-changes.md).

**Found by.** A review of replay.
