# `ferry status` called the nodes of a healthy job lost

**Symptom.** The root of a large job was slow, and the status showed every node as lost.

**Cause.** After 500 ms an agent answered from its own table, which on most nodes has only their own subtree. A node that had just lost its parent
answered as a root, with as little.

**Fix.** An agent puts off a guess that would call a node lost until the root answers. It also puts off the answer of a new root that misses
ranks, until the others have had time to attach.

**Cost.** A status can wait up to 10 s while the root is silent or new.

**Test.** `control/status-with-silent-root`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
