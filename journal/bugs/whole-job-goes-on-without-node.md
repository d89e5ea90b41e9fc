# A script that had stayed whole went on without a failed node's files

**Symptom.** With `--no-kill`, a node failed between two runs. The next run would start its ranks on the other nodes with only a warning, and end with 0. Under `sbatch`, that `srun` fails.

**Cause.** A launch is refused only if it is known that the gone node had local files. Jobs in a busy queue had been guarded by the record of their roles, which a job that stays whole does not have.

**Fix.** In a script of `ferry sbatch`, a launch is refused if it may use a node that has had ranks and has gone without an heir. The first attempt refused only lines of as many ranks as before, and missed one with `--ntasks-per-node`, which shrinks with the job.

**Cost.** Plain `ferry run` still only warns. It cannot know whether the node had files, and a refusal would stop scripts that have none.

**Test.** `batch/busy-queue-node-dies-unnoticed`.

**Found by.** The developer, by reading.
