# A dry run repeated an epoll event

**How it showed.** With `--accept epoll-events`, a rank that stayed where it was got an edge-triggered event again. A review found it.

**Cause.** The capture takes the pending events, and then renewed every watch that it did not know to be reported. It also read a socket's datagrams and sent them again, which is an edge at both ends.

**Fix.** Only the events that were taken are put back. None is taken if that cannot be done exactly: if a ready watch shares its data, or the epoll descriptor has an edge-triggered watch itself.
Watched datagrams are peeked at. The kernel shows an empty one only once that way, so the rank is refused while it has one.

**What is left.** Before Linux 6.5, only a read tells whether an eventfd is a semaphore, and to put the count back is an edge. [The option's row](../../docs/reference/accept.md) says so.

**Tests.** `Edges.NoneIsRepeatedInARankThatStaysAlthoughThatIsAccepted` and `Edges.WatchedDatagramsMoveUnlessOneIsEmpty`.
