# `ferry attach` exited with 0 without the output of whole nodes

**Symptom.** A job had ended with no launcher. Its root was then lost together with both nodes that had copies of the root's
table. Their ranks' output was missing, with status 0.

**Cause.** The new root looked for owed output only in the reports that it had, and it had none of those nodes.

**Fix.** A job ends with 125 if any rank is not accounted for when the nodes are dismissed.

**Cost.** The new root cannot tell whether those ranks had any output left, so such a job may get 125 although nothing is missing.

**Test.** `control/lowest-nodes-lost-after-end`.

**Found by.** The reviews of 0432b01.
