# Values that mpirun and srun take were refused

**Symptom.** Status 2 for `--map-by :OVERSUBSCRIBE`, `--hint=memory_bound`, `--time=UNLIMITED`, `slots=0`, `--multi-prog` without a count, and a rank file's `slot=*` or `slot=0:0,1:0`. With `SLURM_DEBUG` no agent started.

**Cause.** The parsers knew only the usual forms, and the agents' `srun` has `--quiet`.

**Fix.** Each is read. Slurm's parser binds to cores for both `memory_bound` and `compute_bound`, ignores case, and takes the count from the highest rank of the file. Five such files were compared with srun 22.05, with and without `-N`. A first version kept a rank for each node for the lines `0` and `*`, where srun starts one. For the line `0` alone srun fails on several nodes, and ferry starts one rank.

**Cost.** A list of CPUs has a new field on the wire. A host with `slots=0` gets no agent, and a rank file's `+nN` does not count it.

**Test.** In `control`: `map-by-with-only-a-modifier`, `allocation-with-memory-bound-hint`, `time-without-limit`, `host-with-no-slots`, `multi-prog-gives-the-count`, `rank-file-with-several-ranges` and `verbose-slurm-in-variable`. Also `RankFileCpus.*`.

**Found by.** An independent tester (a model).
