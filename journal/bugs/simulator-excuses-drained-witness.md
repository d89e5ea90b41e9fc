# The simulator excused a stopped job whenever the witness was drained

**Symptom.** A planted bug went unnoticed: a drained node that leaves while it is the witness of a vote.

**Cause.** The simulator called a witness lost as soon as its drain began, and a job may stop if both destination and witness are lost.

**Fix.** A drained witness counts as lost only if it gives up votes that have outlasted `witness_drain`.

**Cost.** None.

**Test.** "a witness is drained in the vote" in `regressions.cpp`, with that bug in `plant_bugs.py`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
