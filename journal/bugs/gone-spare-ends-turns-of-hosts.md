# A host file that goes round was mapped in blocks

**Symptom.** With `n0 n1 n2 n0 n1 n2`, rank 1 began on n0 once the spare was gone, with status 0.

**Cause.** Completing a list cleared the turns of its hosts.

**Fix.** A list that goes round its hosts evenly keeps them. An added host has its turns beside its neighbour's.

**Cost.** None.

**Test.** `sites/gone-spare-ends-turns-of-hosts`.

**Found by.** An independent tester (a model).

**Later.** A list with uneven turns is now taken as it is written if no gone node had a place, and is otherwise refused (`sites/new-list-with-uneven-turns`, `sites/new-list-with-uneven-turns-and-heir`).
