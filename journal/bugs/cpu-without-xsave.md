# No rank could leave or reach a CPU without XSAVE

**Symptom.** On Nehalem every move was aborted with "ptrace request 0x4204: No such device", while `ferry status` called the ranks
movable.

**Cause.** The vector registers were read and written only as an XSAVE area.

**Fix.** Such a CPU has only the x87 and SSE registers, so they go through `NT_PRFPREG`. The image has the same form as before.

**Cost.** None.

**Test.** `test_a_rank_moves_from_and_to_a_cpu_without_xsave`, in the lab.

**Found by.** The audit.
