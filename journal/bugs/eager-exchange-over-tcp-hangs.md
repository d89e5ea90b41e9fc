# An exchange that Open MPI buffers on TCP hung within a node

**Symptom.** With `--mca btl tcp,self`, two ranks of a node sent each other 100 MiB in messages of 32 KiB before they received. On a node of 1,000 MiB that hung. Between two nodes, twice as much took 33 s in place of 4. No release had this bug.

**Cause.** ferry took it that no MPI buffers such messages within a node, and gave them no more than an eighth of the free memory. That holds only for the default settings.

**Fix.** Every message gets the rare relief. Two ranks whose sends wait for each other get the quick one. Under Open MPI 5, a job that chooses its transports or sets an eager limit keeps its sends eager.

**Cost.** A rank that waits for minutes beside a flood can fill its node in the end. A setting in one of Open MPI 5's files is not seen.

**Test.** `messages/eager-exchange-over-tcp-hangs`, `messages/eager-isends-under-open-mpi-5`, and `BacklogTest.RanksThatSendHeadToHeadDoNotWaitForRareReliefs`.

**Found by.** An independent tester (a model).
