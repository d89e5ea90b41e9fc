# A long freeze takes more control messages than the bound (open)

**Symptom.** Under `--method replay`, on a machine with far more busy threads than cores, twins did not catch up, and the freeze waited its 60 s. The move took 105 control messages for 3 channels, where the audit allows 56. The results were right. On such a machine a rank with a lock took 67 messages, where 66 are allowed.

**Cause.** Not traced. By the code, questions are repeated while their answers are late, so the count grows with the wait.

**Fix.** None was tried.

**Cost.** None.

**Test.** `tests/promises/run --seed 7700008 medley` showed it three times under such a load. `test_every_first_node_is_drained_and_killed[ocean]` has shown it once, with 63 messages for 60, when the destination stood still for 8 s.

**Found by.** The audit.
