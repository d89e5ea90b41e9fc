# A store that had been given up removed a later job's result

**Symptom.** After `ferry recover --gone`, a second run wrote the same result. `ferry recover --host` then found the old store, removed that result, and exited 0.

**Cause.** A removal goes home if the file there has the contents that left. That is sound only while the record keeps later jobs off the node.

**Fix.** A store that no longer bars its first node is delivered without its removals.

**Cost.** A file that such a job removed or renamed stays under its old name.

**Test.** `returns/given-up-store-found-later`.

**Found by.** An independent tester (a model).
