# A refusal at `vm.max_map_count` did not name the limit

**Symptom.** It said only "Cannot allocate memory".

**Cause.** The kernel has one error for both.

**Fix.** When a call in the rank fails with `ENOMEM` at either node, and the rank is near the limit, the refusal has the count and the setting.

**Cost.** None.

**Test.** `MemoryLosses.TheLimitOnMappingsIsNamed`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
