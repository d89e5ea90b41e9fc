# A kept copy was dropped although it was the only one

**Symptom.** The first node came back with an empty or an old disk, or had refused a change. `ferry recover` exited 0, and `--drop-copies` removed the only copy.

**Cause.** Nothing looked at the first node again once a store was kept. One flag stood both for a node at risk and for a change that it had not taken.

**Fix.** `--drop-copies` delivers the copy again, and removes it upon that receipt. A plain `ferry recover` first asks the node about the times of the output and the identities of its directories. A copy with a refused change is tried each time. To deliver every kept copy each time was rejected: it would bring back files that the user has moved away, before each requeued job.

**Cost.** `--drop-copies` needs the first node, and brings back what was moved away. `ferry recover` reads each kept copy. It misses an old disk on which the output is merely absent and whose directory has changed since. The messages have new fields.

**Test.** `returns/only-copy-of-forbidden-change`, `returns/kept-copy-dropped-after-disk-is-lost`, `returns/kept-copy-does-not-mend-old-disk`.

**Found by.** An independent tester (a model).

**Since then.** An old disk that merely lacks the output is known by its missing [receipt](../seals.md) (`returns/old-disk-lacks-kept-output`).
