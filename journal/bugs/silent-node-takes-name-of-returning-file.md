# A silent node's file takes the name of one that has yet to come home

**Symptom.** After a roll, `ferry recover` settles a silent node's files on a holder whose own are still away. Those then meet a conflict, and lose the name.

**Cause.** A holder settles without asking whether a store is owed to itself.

**Fix.** Only the command knows what is owed, so `Gathering` should ask for the first nodes that serve first, and withhold the others from a holder that still awaits a store.

**Test.** `returns/silent-node-takes-name-of-returning-file`.

**Found by.** An independent tester (a model).

**Since then.** Fixed in that way. A holder that still awaits a store after the first round leaves the other files in their store, and `ferry recover` exits 1.
