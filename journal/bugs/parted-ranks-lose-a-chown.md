# A parted rank's `chown` does not come home

**Symptom.** Root's ranks write a file on a spare and are parted. One gives it away, and at home it is still root's, with status 0.

**Cause.** Not traced. Release 0.2.0 has it too.

**Fix.** None yet; none has been tried.

**Cost.** None.

**Test.** `returns/parted-ranks-lose-a-chown`, an expected failure.

**Found by.** An independent tester (a model).
