# After `ferry attach`, two watches borrowed and released

**Symptom.** One drain borrowed two machines, and the release command ran with an empty name.

**Cause.** Each agent keeps the claim for itself, so the next one granted it to whoever called first.

**Fix.** A watch that acts prevails over one that does not, and a later watch acts only after it has had the claim for two calls. No vacant place is released.

**Cost.** A watch that takes over from a dead one waits 10 s more.

**Test.** `audit/two-watches-borrow-twice`.

**Found by.** An independent tester (a model).
