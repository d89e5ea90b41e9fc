# Comparing a local directory changed its time of access

**Symptom.** A directory that a rank had only looked at had a new time of access after a move.

**Cause.** The agent listed it in the ordinary way.

**Fix.** It lists with `O_NOATIME`, where the user owns the directory.

**Cost.** None.

**Test.** `tests/system/test_hostile_twins.py::test_a_twin_has_no_effect_outside`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
