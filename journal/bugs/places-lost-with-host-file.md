# With a host file, the run after a hand-back gave ranks each other's files

**Symptom.** "rank 1 reads part 2", with status 0. A line on some of the nodes did the same.

**Cause.** Only the job's nodes were put in order, and only if they were all of the noted ones. The mapping follows each part's list.

**Fix.** The heir replaces the gone node in each list and in a rank file. A list of all remaining nodes is first completed to the original allocation.

**Cost.** A line that names a gone node starts ranks on its heir, which it may not name.

**Test.** `sites/places-lost-with-host-file`, `sites/places-lost-with-new-host-file`, the unit tests `Substitutes`.

**Found by.** An independent tester (a model).
