# `ferry status` lacked the effect of a command that had returned

**Symptom.** On a busy machine, a node was still `draining` after `ferry undrain`, and a rank had its old pid after `ferry move`.

**Cause.** A status waited 0.5 s for the root and 0.3 s for any other node, and then took what an older report said.

**Fix.** An order is answered once the root has confirmed the node's report, and only a root answers a status. [The journal](../fresh-status.md) has the other cases.

**Test.** `test_fresh_status.py`.

**Found by.** Two system tests, in one run of `make test`.
