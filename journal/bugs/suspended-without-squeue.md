# Agents without `squeue` took a suspended allocation for lost

**Symptom.** Slurm suspended a second allocation, and the job stopped after the node timeout.

**Cause.** The root asks `squeue` why nodes are silent, and a container may not have it.

**Fix.** With `--agent-prefix`, `ferry watch` asks too, since it runs outside the container. While an allocation of the job is suspended, it sends the root `Stay`, which starts the node timeout anew.

That does not help if Slurm suspends the batch job in which `ferry watch` itself runs. So a root without `squeue` also waits if a missing host is in another allocation and its kernel still takes calls.
An agent that hangs there is then waited for until the time limit. A first version looked for that host in the copy of the old root's table, which still had it in touch.

**Cost.** With `--agent-prefix` under Slurm, six calls of `squeue` in each node timeout. An agent that serves a job now accepts `Stay`.

**Test.** `control/suspended-without-squeue`, `control/batch-job-suspended-without-squeue`.

**Found by.** The fixer of the suspended allocations, by reading.
