# An agent kept the memory that its moves had freed

**Symptom.** An agent's memory grew from 6 to 14 MiB in 1,000 moves of small ranks.

**Cause.** A move's threads allocate in about 15 arenas of malloc, and each kept up to 1 MiB of free pages below a live block.

**Fix.** When its last move has ended, the agent calls `malloc_trim` on a worker.

**Test.** `test_a_thousand_moves_leave_memory_and_descriptors_flat`. Without the fix it is near its limit, and mostly passes.

**Found by.** That test, in one run of `make test`.
