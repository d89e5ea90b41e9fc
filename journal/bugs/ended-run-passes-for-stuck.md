# A script got SIGTERM since its run had ended during a preemption

**Symptom.** ferry said "the ranks cannot leave n20", and sent the job SIGTERM with half of the grace time left. The run had ended by itself, and the script would have survived.

**Cause.** A drain fails if its rank exits before the move. The watch noted every failed drain as a refusal, and that note outlasted the run.

**Fix.** The note names its run. It counts, as does a drain's standstill, only while ranks still run on the machine.

**Cost.** None.

**Test.** `StuckRanks.*`, and `make site`.

**Found by.** `make site`, at its tenth take, on a machine so busy that a move began only after half of the grace time.
