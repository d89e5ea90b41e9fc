# A larger heir took its own slots, so ranks began beside others' files

**Symptom.** A script wrote a host file with each node's CPUs before each run, and kept one CPU of the first node free. After a hand-back onto a larger spare, rank 5 read the part of rank 3, with status 0.

**Cause.** Since cfd7a381, one host with slots of its own gave every place the slots of its heir.

**Fix.** In a list of unequal slots, a place keeps its own if the heir's are just its CPUs in the allocation.

**Cost.** It is still a guess, so its result must match an earlier line's, or the launch is refused (`sites/new-list-spares-a-cpu-of-each`).

**Test.** `sites/larger-heir-takes-stated-slots`.

**Found by.** An independent tester (a model).
