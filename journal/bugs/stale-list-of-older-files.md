# A machine that came for another role kept the list of its old one

**Symptom.** By reading: all of the user's older files there were set aside at the run's end.

**Cause.** A loan for the old role wrote the list, and ended before the join. The next loan had nothing to clear, and so ran no step there.

**Fix.** The step runs on every machine that has ever lost files to a role, and removes a list that does not apply.

**Cost.** One more step on such a machine.

**Test.** None.

**Found by.** A reader of the code (a model).
