# A small helper that allocated often doubled its rank's peak

**Symptom.** A rank of 220 MiB had run a helper that never had more than 1 MiB. A drain to a node with 394 MiB was refused: "at its peak the rank needs 464 MiB".

**Cause.** A parent [estimates a child's peak](peak-in-brief-fork.md) from its page faults. It did so also for a child that knew its true peak, and had taken and freed the same memory many times.

**Fix.** A program that exits tells its parent how many of its faults lay beyond its own peak, and the parent leaves those out. A shell passes the number on.

**Still open.** A busy child that cannot report still counts as up to its parent's size: a fork, a static program, one that is killed, or one of two that end at once. `--accept peak-memory` overrides that refusal.

**Cost.** One system call at each program's start and one at its exit. A few more for a child with over 4,096 faults.

**Test.** `memory/peak-of-small-busy-helper`. `memory/peak-of-small-static-helper` is expected to fail.

**Found by.** A tester of recent fixes.

**Since then.** [A bound from the kernel's counters](../booking-memory.md) has replaced the samples and the notes.
