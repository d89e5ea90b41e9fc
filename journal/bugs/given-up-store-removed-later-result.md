# A store that had been given up removed a later job's result

**Symptom.** After `ferry recover --gone`, a second run wrote the same result. `ferry recover --host` then found the old store, removed that result, and exited 0.

**Cause.** A removal goes home if the file there has the contents that left. That is sound only while the record keeps later jobs off the node.

**Fix.** The holder of a store that has not barred its first node asks which of the removed names have been written again, and spares those. A first attempt dropped all removals of a store at the stage "given up". It failed: the record is gone by then, and a store whose record was merely lost must still remove its files.

**Cost.** One more question to the first node.

**Test.** `returns/given-up-store-found-later`.

**Found by.** An independent tester (a model).
