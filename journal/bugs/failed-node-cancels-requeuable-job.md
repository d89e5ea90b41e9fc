# A job whose node had failed was cancelled, where Slurm would have requeued it

**Symptom.** A split job ended as `CANCELLED` after a node's failure. Under `sbatch` it starts again.

**Cause.** ferry knew only one way to end a script whose files are lost.

**Fix.** If the node's allocation has ended as `NODE_FAIL`, and the job may be requeued and lacks `--no-kill`, ferry requeues it.

**Cost.** None.

**Test.** `test_a_job_whose_node_fails_is_requeued_as_under_sbatch`.

**Found by.** The developer, by reading.
