# `ferry attach` printed only one node's saved output

**Symptom.** The launcher's node lost power and came back. The other nodes each saved their last output in a home of their own, and left. `ferry attach` printed one, and did not mention the rest.

**Cause.** A part of the job that found all other agents gone counted as cut off, even if it was the greater part. This came with the fix that frees a cut-off node.

**Fix.** The greater part keeps its output in memory for `ferry attach`, as before. A smaller part with several homes still needs `ferry attach` on each of its nodes.

**Cost.** None.

**Test.** `control/saved-output-in-separate-homes`.

**Found by.** An independent tester (a model).
