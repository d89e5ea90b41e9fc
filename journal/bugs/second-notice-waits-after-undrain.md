# A second failure of the health command waited for 30 s

**Symptom.** A false alarm drained a node. It was opened and got ranks again. A reclaim notice within 30 s of the first drain began no drain until those had passed.

**Cause.** The pause between two tries of one drain also held after the command had passed.

**Fix.** A pass ends that pause.

**Cost.** A check that flaps on a node that cannot be drained tries at each failure.

**Test.** `holds/second-notice-waits-after-undrain`.

**Found by.** An independent tester (a model).
