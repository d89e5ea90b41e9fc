# Some changes that a first node has lost stay undone

**Symptom.** A rank is moved, and its first node loses power before it has synced. The rank syncs its copy, and the job ends with 0. No contents are lost, but:

- A hard link from before the move comes home as a copy, if the rank has written to the file since.
- A colleague's file that the rank had removed before the move is back.
- A directory that the rank removes after the move stays, if the node has lost a write to a file in it.

**Cause.** Not traced. These are left after [the fix for lost names](names-lost-with-power.md).

**Fix.** None has been attempted. The bugs are open.

**Cost.** None.

**Test.** `returns/link-lost-with-power`, `returns/removal-of-colleagues-file-lost` and `returns/directory-removed-after-power-loss` are expected to fail. Each passes if the node has synced.

**Found by.** [The generated sequences](../generated-returns.md).
