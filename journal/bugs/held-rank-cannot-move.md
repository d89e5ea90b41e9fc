# A rank that the gate held could not move

**Symptom.** All ranks called `fork`, or made their first look-up of a name, between two waves. They could then move neither on nor back, and the job ended with 125 some minutes later.

**Cause.** The gate held each at a moment at which it barred its own move.

- The C library takes every lock of `malloc` before the `clone` of a `fork`. The service thread then slept on one when the flush needed memory.
- `getaddrinfo` opens a netlink socket, which passed for the sake of RDMA libraries. Its next `socket` was held, and the open one refused every move.
- By reading, any device did the same, since its `open` passed.

**Fix.** The library's handler for `fork` ends with a call that a gate holds, as `fts_open` begins with one. Only sockets of `NETLINK_RDMA` pass, and only devices that can move.

**Cost.** One more system call in each `fork`, `vfork` and `posix_spawn`. A program that opens a terminal during the waves loses the rest of them.

**Tests.** `waves/fork-between-waves`, `waves/lookup-between-waves`, and `ClosedGate.HoldsWhatWouldKeepTheRankFromMoving`.

**Found by.** An independent tester (a model).
