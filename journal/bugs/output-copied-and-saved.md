# A rank's output was both copied and saved

**Symptom.** A node was shut down after a detached job's end, and copying its output took over 10 s. `ferry attach` printed one rank's output twice, with status 0.

**Cause.** Since dfa87e08 the agent saved a rank whose copy was in flight. The copy then arrived.

**Fix.** The agent begins no more copies, and gives the last one up to 5 s.

**Cost.** A copy that ends just after that can still be printed twice. Only a file for each rank would close that.

**Test.** `control/output-copied-and-saved`.

**Found by.** An independent tester (a model).
