# A stale copy that could not be removed barred its node

**Symptom.** After one failed `unlink` at the destination, every later move of that rank to that node was refused: "only the destination
has .ferry-stale-...".

**Cause.** The arriving rank struck the copy from its list, whether or not the removal had worked.

**Fix.** A copy that is still there stays on the list, so the next arrival expects it and removes it.

**Cost.** None.

**Test.** `tests/system/test_failing_calls.py`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
