# A move that nobody had asked for changed a script's results

**Symptom.** On a site with a prolog or a busy queue, and with no fault: steps side by side in a helper script lost each other's local files. The next job resumed from files that the script had removed, or from an old restart on a node that `--nodelist` named. A file named after `$SLURMD_NODENAME` was missing. A job with `--tmp` came to a small disk. A node's `Epilog` removed the running job's shared directory. A script that ended during the move barred later jobs from the node. Most ended with 0.

**Cause.** Where a node could not be given up and taken again, its ranks and files moved to another machine. Whether the script would notice was guessed from its text.

**Fix.** [Such a job stays whole](../no-moving-out.md). A split waits for a node that the job has named, and every request has the job's `--tmp`.

**Cost.** Without `--script-partition`, a preemption ends those jobs, as under `sbatch`.

**Test.** `batch/removed-files-stay-on-node-that-was-left`, `batch/named-node-is-exchanged`, `batch/files-named-after-node-are-missed`, `batch/job-moves-out-to-small-disk`, `batch/epilog-of-left-node-removes-shared-directory`, `batch/script-ends-while-its-files-move-out`, `test_no_other_node_takes_the_place_of_one_that_the_job_has_named` and `SplitPlan.*`.

**Found by.** Two independent testers (models).
